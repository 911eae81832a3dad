"""The ``client.properties`` file that the command line also reads."""

import configparser
import os
import re
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

from keymine.errors import KeymineError


@dataclass(frozen=True)
class ClientConfig:
    """The coordinators' base URLs, the user's token, and the CA that signs their certificates."""

    coordinators: tuple[str, ...]
    token: str = field(repr=False)
    ca_certificate: Path | None


def load_config(path: str | os.PathLike[str] | None) -> ClientConfig:
    """Reads ``path``, or else ``$KEYMINE_CONFIG``. ``$KEYMINE_TOKEN`` replaces its token."""
    path = path or os.environ.get("KEYMINE_CONFIG")
    if not path:
        raise KeymineError("invalid_argument", "Pass a client.properties or set KEYMINE_CONFIG")
    file = Path(path).absolute()
    parser = configparser.ConfigParser(interpolation=None, comment_prefixes=("#", "!"))
    parser.read_string("[client]\n" + file.read_text(encoding="utf-8-sig"))
    values = {key: re.sub(r"\\(.)", r"\1", value) for key, value in parser["client"].items()}
    token = os.environ.get("KEYMINE_TOKEN") or values.get("token")
    if not token or not values.get("coordinators"):
        raise KeymineError("invalid_argument", f"{file} must set 'coordinators' and 'token'")
    ca_certificate = values.get("ca_certificate")
    return ClientConfig(
        tuple(normalize_url(url) for url in values["coordinators"].split(",")),
        token,
        file.parent / ca_certificate if ca_certificate else None,
    )


def normalize_url(text: str) -> str:
    """Refuses a URL over which the token would leave this machine in clear text."""
    url = urlsplit(text.strip())
    is_loopback = re.fullmatch(r"localhost|127(\.\d+){3}|(::|(0:){7})1", url.hostname or "")
    if url.scheme != "https" and not (url.scheme == "http" and is_loopback):
        raise KeymineError(
            "invalid_argument",
            f"Coordinator URL '{text}' must be https://HOST:PORT, or http:// on loopback",
        )
    return f"{url.scheme}://{url.netloc}"
