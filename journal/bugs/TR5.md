# TR5: two faults around `freshet.confirm()`

An independent tester (a model) reported them together. The call that did nothing under a savepoint is [confirm-savepoint](confirm-savepoint.md), and the short restart that needed it is in [TR9](TR9.md).
