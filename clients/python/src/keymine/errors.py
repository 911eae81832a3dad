"""The exception of this package."""

import re

_COLUMN_TYPE_OPTION = re.compile(r'--column-type .*, or with "column_types": (?=\{.*\}$)')


class KeymineError(Exception):
    """A refusal or a failure. ``code`` is an error code of the API, or the reason of a job."""

    def __init__(self, code: str, message: str) -> None:
        message = _COLUMN_TYPE_OPTION.sub("column_types=", message)
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return self.message
