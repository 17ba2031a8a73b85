# childs-record-brings-back-a-bumped-payment

- **State:** fixed
- **Rank:** 1
- **Kind:** wrong answer
- **Found by:** [random batches](../batches.md)
- **Cases:** none
- **Tests:** `a_beaten_parent_does_not_come_back_through_the_record_of_its_child`

## How it showed

A full relay or group had a waiting payment, and a child of it that was saved apart. A batch bumped the payment, and then sent a second child. That was judged with the beaten payment as its ancestor: `batch_model.py full-relay 78 1` and `full-group 1011 1`. Singly it is refused for its missing input. With enough fee it succeeded, and so brought the payment back.

## Cause

The first child's record has the payment as an ancestor, and notes that it is beaten only when it is next reconciled. The next call of a batch comes before that.

## Fix

Whoever takes a kept-out transaction from a record asks the same question that its reconciliation would (`Reconciler::has_just_lost`).

## Cost

A look in the catalog for each kept-out ancestor, while the node has any ended record.
