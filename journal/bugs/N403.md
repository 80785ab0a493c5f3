# N403: Unexported fields always compared equal

## Found by
An independent tester (a model).

## How it showed
A `Money` of 101 cents passed for one of 1. So a shadow read counted as equal, and a session went back to a late replica.

## Cause
The comparison took it that decoding leaves unexported fields zero, which `UnmarshalJSON` and `Scan` do not.

## Fix
Within a type that decodes itself, they are compared too, unless they may be handles. An answer with a value that cannot be compared never counts as a replica's agreement.

## Cost
Sessions that read such answers stay on the primary once they are there.

## Test
`TestTheUnexportedFieldsOfATypeThatDecodesItselfAreCompared`.
