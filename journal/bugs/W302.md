# W302: A name that was pointed at another relation inherited a silent shard's check

## Found by
An independent tester (a model), who tried to break the fix of [L308](L308.md).

## How it showed
A table got another `relation` while a shard was down. A row that lay there against its routing read as absent.

## Cause
A shard's word was tied to the table's name and routing, but not to its relation.

## Fix
Catalogs carry the relation's name, in a field that older nodes ignore.

## Cost
None.

## Test
`TestAShardThatIsDownHasNotCheckedATableUnderItsNewRouting`, whose case of another source failed without the fix.
