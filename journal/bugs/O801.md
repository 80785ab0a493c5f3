# O801: the chart with `savedRows: none` started no pod

## Found by
An independent tester (a model).

## How it showed
Each pod exited with `data_dir: has no value`.

## Cause
The chart wrote `data_dir: ""`. Its test asserted that text, and gave the file to no node.

## Fix
The chart leaves the setting out.

## Cost
None.

## Test
`TestTheNodesTakeTheFileOfEachChoice` loads the file of each `mode` and `savedRows`. It replaces the assertion of the empty text.
