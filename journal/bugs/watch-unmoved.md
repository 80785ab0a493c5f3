# watch-unmoved: a cluster client's watch never recovered from a restart

## Found by
An independent tester (a model).

## How it showed
Three nodes with two copies were restarted. Some watches of go-redis, ioredis and redis-py were then not current for over a minute, and three of redis-py's until the run ended.

## Cause
These libraries read the slots anew when a command gets `-MOVED`. A watch got only an `elsewhere` event, so each new set went to the same wrong node.

## Fix
A set's first call gets `-MOVED` if its name has the slot of its first key, and another node holds that.

## Test
`TestWatchesFollowWritesThroughFaults`.
