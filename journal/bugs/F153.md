# F153: A setting with no value took its default

## Found by
An independent tester (a model).

## How it showed
A template left `acks:` empty, and the node ran with `primary`. So it went for `name`, `memory`, `zone`, `relation` and `routing`.

## Cause
Only a section that may be absent, such as `tls`, was checked.

## Fix
Any setting or item that is null is a mistake, and so is a setting that is the empty text, as a template with quotes leaves it. `doctor --plan` reads its `--routing` in the same way.
`local: ""` stays, since release 0.5's Helm chart writes it. So does `null` under `where`, which is a value.

## Cost
A file that has such a setting no longer loads. `freshet node --check` names its line.

## Test
`TestNoSettingAtAnyDepthTakesADefaultForAMissingValue` tries every field of the file's types.
