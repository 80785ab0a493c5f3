# All columns, or a list

Many tables have a column that readers do not need: a large document, a secret, or one that the stream cannot carry. Should
the operator have to list the columns to cache?

**No. All are cached unless `columns` lists some.** This entry is reasoning from how the code works. What a list saves in
memory or CPU time was never measured by itself.

| | All columns | A list |
| --- | --- | --- |
| A column is added | Readers see it with no change to the configuration. The cached rows are outdated. | Nothing changes until the list does. An application that expects the column finds it missing, with no error. |
| Memory, and bytes between nodes | The whole row | The listed columns |
| Who can read a private column | Anyone with the read secret | Nobody through the cache. The role may not select it either. |
| A virtual generated column, or a type whose text can change | The table is refused. | It can be left out. |
| An update beside a large value that is stored out of line | The stream omits the value, so the entry is dropped and filled again. | If that column is left out, the entry is replaced in place. |
| Bytes from PostgreSQL to the keepers | The whole row | The same |

A missing column is a silent mistake, and the costs of caching everything are visible ones. So the list is off by default.

The last row could be improved by a column list in the publication. But with one, `REPLICA IDENTITY FULL` makes PostgreSQL reject
the application's updates, and the cache must not be able to cause that. Keepers discard the other columns on arrival instead.

Stored generated columns were refused at first, since the stream lacks them before PostgreSQL 18. So adding one took a table down. But the decoder already removes an entry whose row it cannot build,
and a stored value changes only with its row or by a rewrite, so they are served now. A virtual one changes by `SET EXPRESSION` with no rewrite, and its expression can fail a fill. It gets a warning in the migration.
