"""The commands that the signup page shows."""

import shlex


def list_install_commands(download_url: str, invite: str) -> list[tuple[str, str]]:
    """Return each system's name and command. An invite has no character that a shell interprets."""
    shell_url = shlex.quote(f"{download_url}/install.sh")
    powershell_url = f"{download_url}/install.ps1".replace("'", "''")
    return [
        ("Linux and macOS, in a terminal", f"curl -fsSL {shell_url} | sh -s -- {invite}"),
        ("Windows, in PowerShell", f"& ([scriptblock]::Create((irm '{powershell_url}'))) {invite}"),
    ]
