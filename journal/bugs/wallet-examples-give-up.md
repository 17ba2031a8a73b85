# wallet-examples-give-up

- **State:** fixed
- **Rank:** 2
- **Kind:** broken promise
- **Found by:** a test or a model review of the fixes; which was not recorded
- **Cases:** none
- **Tests:** `the_rust_example_outlasts_a_gateways_troubles`, `the_python_example_outlasts_a_gateways_troubles`

## How it showed

Behind a real gateway with one node up, the two small wallets ended with an error at the first -20. The guide, whose code is cut from them,
says to submit again.

## Cause

They had only met a healthy node. They also waited for one event by its name, so a stream that broke, or a `missed`, would have left them waiting.

## Fix

A call is repeated after -20, -28 or no reply. The stream is opened again with `Last-Event-ID`, and an event only prompts a question for the status.

## Cost

None for a node. The examples are thirty lines longer.
