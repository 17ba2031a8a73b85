# The wide test of the gateway

[Reliability](../../docs/reliability.md#the-gateway) says what it does and judges.
