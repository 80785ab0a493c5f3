# passing-disk-error: A passing error deleted saved rows

## Found by
A model that reviewed the code. The test below then showed it.

## How it showed
A node that failed once to read a file's header removed the file, and started cold.

## Cause
Every error counted as the file's, also the system's, such as `EIO` or a lack of descriptors.

## Fix
Only what a file says can condemn it. After an error of the system the node tries again for 20 s, and then leaves the file for the next save to replace. Merely to keep it would have gained little, since that save comes within 30 s.

## Cost
A file that can never be read shows as loading for 20 s. An error after the header still ends the load, and keeps the file and the rows so far.

## Test
`TestAPassingErrorOfTheDiskCostsNoSavedRow` loaded no row.
