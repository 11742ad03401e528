"""The settings of one worker process."""

from dataclasses import dataclass
from pathlib import Path

from swarmpipe.protocol.invite import Invite


@dataclass(frozen=True, kw_only=True)
class WorkerSettings:
    directory: Path
    invite: Invite
    listen_host: str = "0.0.0.0"
    listen_port: int = 0
    advertised_host: str = ""  # empty: the address that the coordinator observes
    maps_port: bool = True  # by UPnP, if the run has a relay and this machine is behind NAT
    forwards_traffic: bool = True  # of workers that have no direct path to each other
    upload_mbps: float | None = None
    max_connections: int = 512  # TCP connections, subflows included
    max_memory_bytes: float | None = None  # the volunteer's cap; it bounds only what is optional
    thread_count: int = 1
    device: str = "cpu"  # or "cuda" or "cuda:N"
    forfeits_audits: bool = False  # It signs a Forfeit for each held check that the directory cannot answer.
    is_audit_only: bool = False  # it only serves the evidence of its open audits, and downloads nothing
    release: str = ""  # the version that the lab counts this worker under
    is_verbose: bool = False

    # Only a trusted invite may choose these.
    account: str = ""
    host_id: str = ""
    stage_index: int | None = None

    @property
    def evidence_directory(self) -> Path:
        return self.directory / "evidence"
