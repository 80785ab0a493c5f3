"""PostgreSQL does not tell a client whether a statement wrote: a SELECT may call a function that does.

So every statement counts as a write, unless its text plainly is none. A mistake the other way only costs a token.
"""

import re

_FLAGS = re.IGNORECASE | re.ASCII
_NAME = r'[\w$"\x80-\U0010ffff]'

_opening = re.compile(r"(?:\s|--[^\n\r]*|/\*(?:[^*/]|\*(?!/)|/(?!\*))*\*/)*", _FLAGS)
"""Spaces, and comments that hold no other."""
_nothing = re.compile(r"[\s;]*", _FLAGS)
_reading_start = re.compile(
    r"[\s(]*(?:select|with|values|table|show|begin|start|commit|end|rollback|abort|savepoint|release|set|reset)\b",
    _FLAGS,
)
_writing_sign = re.compile(r"\b(?:insert|update|delete|merge|into|prepared|uescape)\b|;\s*\S|\.\s*\w+\s*\(", _FLAGS)
"""Words that write or can follow a function's name, a second statement, and a call into some schema."""
_called_name = re.compile(rf"(?<!{_NAME})({_NAME}+)\s*\(", _FLAGS)
_comment = re.compile(r"--|/\*")
_committing_word = re.compile(r"\b(?:commit|end)\b", _FLAGS)
_plain_commit = re.compile(r"\s*(?:commit|end)(?:\s+(?:work|transaction))?[\s;]*", _FLAGS)
_query_start = re.compile(r"[\s(]*(?:select|with|insert|update|delete|merge)\b", _FLAGS)
_change_start = re.compile(r"(?:insert|update|delete|merge)\b", _FLAGS)
_select_start = re.compile(r"[\s(]*(?:select|values|table)\b", _FLAGS)
_changing_word = re.compile(r"\b(?:insert|update|delete|merge|truncate|copy|call|do|alter|prepared)\b", _FLAGS)
_second_statement = re.compile(r";\s*\S")

_HARMLESS = frozenset(
    """select from where and or not in any all some exists on using join lateral as by having values when then else case
    between like ilike union intersect except distinct over filter limit offset array row cast extract coalesce nullif
    greatest least materialized count sum avg min max now lower upper length abs round concat substring date_trunc
    unnest array_agg string_agg row_number rank to_json to_jsonb row_to_json json_agg jsonb_agg json_build_object
    jsonb_build_object json_build_array jsonb_build_array
    to_char date_part version current_setting current_schema""".split()  # noqa: SIM905
)
"""Keywords and built-in functions that may stand before a bracket in a read."""


def _bare(sql: str) -> str:
    opening = _opening.match(sql)
    return sql[opening.end() :] if opening else sql


def is_query(sql: str) -> bool:
    sql = _bare(sql)
    return bool(_query_start.match(sql) or _select_start.match(sql))


def is_write(sql: str) -> bool:
    """Whether a text plainly writes."""
    is_one_select = _select_start.match(_bare(sql)) and not _second_statement.search(sql)
    return not is_one_select and bool(_changing_word.search(sql))


def counts_changes(sql: str) -> bool:
    """Whether a text's count of rows is of those that it has changed."""
    return bool(_change_start.match(_bare(sql)))


def may_write(sql: str) -> bool:
    has_sign, sql = _writing_sign.search(sql), _bare(sql)
    if _nothing.fullmatch(sql):  # As a pool's ping is.
        return False
    if has_sign or not _reading_start.match(sql):
        return True
    comment = _comment.search(sql)
    if comment and "(" in sql[comment.start() :]:  # It could stand between a function's name and its bracket.
        return True
    return any(name.lower() not in _HARMLESS for name in _called_name.findall(sql))


def may_commit(sql: str) -> bool:
    """Whether a text may commit a transaction block. The END of a CASE in a single query does not."""
    is_one_query = _query_start.match(_bare(sql)) and not _second_statement.search(sql)
    return not is_one_query and bool(_committing_word.search(sql))


def is_plain_commit(sql: str) -> bool:
    """Whether a text commits a transaction block, and does nothing else."""
    return bool(_plain_commit.fullmatch(_bare(sql)))
