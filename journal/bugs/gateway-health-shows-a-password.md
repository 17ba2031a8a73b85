# gateway-health-shows-a-password

- **State:** open
- **Rank:** 2
- **Kind:** security
- **Cases:** `gateways_health_does_not_show_a_password`
- **Tests:** none

## Known issue

If it is written in a node's URL.
