//! One node as a state machine: inputs in, outputs out.
