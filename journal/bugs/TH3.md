# TH3: Listing a new member made the keepers forget an unlisted standby

## Found by
An independent tester (a model).

## How it showed
A member was listed and then built, beside an unlisted standby. After that standby's promotion, plain and strict reads returned the old primary's rows.

## Cause
A new keeper took each added member for one of the unlisted standbys, even if their connections were all still there.

## Fix
An added member lowers the count only once it is seen to follow, and only if a connection is then short while none has left ([TH2](TH2.md)).
The same mistake hid a standby from a keeper that started while a member was down. That standby is now counted as soon as the member shows its own name.

## Cost
If a standby is listed while the keepers cannot reach it, has no member's name, and reconnects before they can, reads are refused until `freshet promoted`.

## Test
`TestANewMemberHidesNoUnlistedStandby` and `TestAStandbyIsCountedOnceAnAbsentMemberShowsItsName` failed before.
