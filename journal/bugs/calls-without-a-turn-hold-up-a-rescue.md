# calls-without-a-turn-hold-up-a-rescue

- **State:** fixed
- **Rank:** 2
- **Kind:** security, broken promise
- **Found by:** the independent test of strangers and crowds
- **Cases:** `remembered_parents_do_not_hold_up_a_rescue`, `readers_statuses_do_not_hold_up_a_rescue`, `wallets_statuses_do_not_hold_up_a_rescue`, `scripts_of_many_opcodes_do_not_hold_up_a_rescue`
- **Tests:** `no_question_is_in_front_of_a_rescue_and_none_outlives_its_client`, `few_of_a_crowd_work_between_two_steps_of_another_task`

## How it showed

Beside 1,000 callers, a rescue waited 2.9 s for `rememberparent`, 3.8 s for `getpackagestatus`, 3.0 s for `decoderawtransaction` and 1.3 s for `/events`. [The table](../dearest-calls.md) has the inputs.

## Cause

[Turns](../turns.md) were taken method by method, and the first two took none. They waited in the rescues' own queue. The other two ran on the one RPC thread, where a rescue waited for one piece of every other connection's work. A script of 31,000 opcodes counted as 60 items.

## Fix

A crowd is kept out of a rescue's way by where it waits, whatever it asks.

- **In the main loop,** all that strangers and readers ask has a queue of its own, in the class of other nodes' questions. Wallets' reads, statuses and dry runs have another, in the class of the tip. A question whose client has gone is dropped. `/health` and the slices of long reads stay in the first queue, since each has one place there.
- **On the RPC thread,** strangers, readers and event streams pass a turnstile, eight between two looks at the sockets.
- A decoded transaction counts an item for each 16 bytes.

A turn for each of the two methods would have cured the cases and left the next method to forget. A status can also wait for the disk, and would have kept its turn meanwhile.

## Cost

Reasoned: on a node that has no time to spare, reads get their class's share and no longer that of rescues. A stranger's or a reader's request gives up the thread twice more.
