# TJ5: Replacing a marked replica in one reload stopped the shard's reads

An independent tester (a model) found it. It is the same bug as [TH2](TH2.md), which has the cause, fix, cost and tests.
