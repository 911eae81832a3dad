"""Client of a Keymine cluster: ``keymine.connect().profile(dataframe).keys``."""

from keymine.client import Client, connect
from keymine.errors import KeymineError
from keymine.results import Dependency, Profile
from keymine.tables import Snapshot, Table

__all__ = ["Client", "Dependency", "KeymineError", "Profile", "Snapshot", "Table", "connect"]
