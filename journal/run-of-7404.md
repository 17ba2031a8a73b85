# The run of 7,404 nodes

[The rehearsals](rehearsals-with-faults.md#what-density-does-pass) have its question.
