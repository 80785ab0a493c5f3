"""Chooses what to ask just before a COMMIT.

A ticket makes a commit wait for replicas, so only a transaction that has changed a logged table gets one.
"""

from math import inf
from time import monotonic

UNWRITTEN = "unwritten"
_ASK = b"SAVEPOINT freshet_commit; "
_ASK += b"SELECT CASE WHEN pg_catalog.pg_current_xact_id_if_assigned() IS NULL THEN 'unwritten'"
WHETHER_WRITTEN = _ASK + b" END"

_NO_TEMP_TABLES = b"pg_catalog.pg_my_temp_schema() = 0"
_ALL_LOGGED = "+"
"""Stands before the ticket if all tables are logged."""
_SURVEY = _ASK + (
    b" ELSE (SELECT pg_catalog.concat(CASE WHEN all_logged AND " + _NO_TEMP_TABLES + b" THEN '+' END,"
    b" CASE WHEN changed_logged THEN freshet.try_ticket() END)"
    b" FROM (SELECT pg_catalog.bool_and(relpersistence <> 'u') AS all_logged, pg_catalog.bool_and(relpersistence = 'p')"
    b" FILTER (WHERE pg_catalog.pg_stat_get_xact_tuples_inserted(oid) + pg_catalog.pg_stat_get_xact_tuples_updated(oid)"
    b" + pg_catalog.pg_stat_get_xact_tuples_deleted(oid) > 0) AS changed_logged FROM pg_catalog.pg_class"
    b" WHERE oid >= 16384 AND relkind = 'r' AND relnamespace <> 'freshet'::pg_catalog.regnamespace) tables) END"
)
"""Looks at each of the application's tables."""
_QUICK = _ASK + b" WHEN " + _NO_TEMP_TABLES + b" THEN freshet.try_ticket() END"
"""For a transaction that has changed rows, where all tables are logged."""
_SURVEY_HOLDS = 2.0
_PATIENCE = 16
"""A connection that has had so many commits in a row with no ticket asks only at every so many, to save round trips."""


class Ticketer:
    def __init__(self) -> None:
        self._commits_with_no_ticket = 0
        self._all_logged_until = -inf

    def question(self, *, is_written: bool, changed_rows: bool) -> bytes | None:
        """Counts the commit of a session that may have written, and returns the query that is to precede it."""
        misses = self._commits_with_no_ticket
        self._commits_with_no_ticket += is_written
        if misses < _PATIENCE or misses % _PATIENCE == 0:
            return _QUICK if changed_rows and monotonic() < self._all_logged_until else _SURVEY
        return None if is_written else WHETHER_WRITTEN

    def ticket_in(self, answer: str | None) -> str | None:
        if answer is None or answer == UNWRITTEN:
            return None
        if answer.startswith(_ALL_LOGGED):
            self._all_logged_until = monotonic() + _SURVEY_HOLDS
        if ticket := answer.removeprefix(_ALL_LOGGED):
            self._commits_with_no_ticket = 0
        return ticket or None
