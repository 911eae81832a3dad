"""The exception of this package."""


class KeymineError(Exception):
    """A refusal or a failure. ``code`` is an error code of the API, or the reason of a job."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return self.message
