"""The `recovery_id` keys that `coflow recover` has requested for a cluster's files."""

import re
from pathlib import Path


class RecoveryIds:
    def __init__(self) -> None:
        self.ids: dict[int, int] = {}

    def format_key(self, host: int) -> str:
        """Returns the text for the entry of `host`, which is empty if it has no recovery_id."""
        return f"recovery_id = {self.ids[host]}" if host in self.ids else ""

    def apply_request(self, host: int, output: str, cluster_file: Path) -> bool:
        """Edits `cluster_file` if `output` of `coflow recover` asks for that, and returns whether."""
        request = re.search(r"`recovery_id = (\d+)`", output)
        if request is None:
            return False
        text = cluster_file.read_text()
        if host in self.ids:
            text = text.replace(f"{self.format_key(host)}\n", "")
        self.ids[host] = int(request[1])
        temporary_file = cluster_file.with_suffix(".new")
        temporary_file.write_text(
            text.replace(f"\nid = {host}\n", f"\nid = {host}\n{self.format_key(host)}\n")
        )
        temporary_file.rename(cluster_file)
        return True
