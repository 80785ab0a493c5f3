# L304: A receipt left out a table that was renamed away

An independent tester (a model) showed it on real processes. The cause, fix, cost and test are those of [X206](X206.md).
