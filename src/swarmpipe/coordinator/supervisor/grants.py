"""Grants: claims at the last stage's supervisor, substitutions at any stage's, and their check at submission."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec

from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member, SubmittedUpdate
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.coordinator.supervisor.path_check import PathCheck, RecentSenders, SignedPath
from swarmpipe.protocol import hop_rules
from swarmpipe.protocol.encoding import decode, unpack_ids
from swarmpipe.protocol.session_messages import Claim, ClaimRepair, ClaimReply, QueryHop
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Grant, Receipt, Ticket, UpdateHeader, is_fresh
from swarmpipe.runlog.messages import StageStatus
from swarmpipe.runtime.errors import ProtocolError, UnavailableError


class Owner(NamedTuple):
    """The node that has submitted a batch in this stage, or is its substitute."""

    node_id: int
    version: int  # This is the version of the grant.
    update: SubmittedUpdate | None = None


class HopQuery(NamedTuple):
    """The QueryHop to the node that a grant names in this stage."""

    version: int  # This is the version of the grant.
    is_released: bool = False


class GrantTable:
    """The first claim of a lease wins. Admission enforces at most once even if a failover loses this table."""

    def __init__(
        self,
        stage: StageEnvironment,
        members: Mapping[int, Member],
        offenses: OffenseTracker,
        statuses: Mapping[int, StageStatus],
    ) -> None:
        self._stage = stage
        self._members = members
        self._offenses = offenses
        self._senders = RecentSenders(stage, offenses, statuses)
        self._claims: dict[int, SignedPath] = {}  # by batch id
        self._unreported_ids: set[int] = set()  # the claimed batches whose loss is not reported yet
        self._path_check = PathCheck(stage, offenses)
        self._owners: dict[int, Owner] = {}  # by batch id
        self._queries: dict[tuple[int, int], HopQuery] = {}  # by node id and batch id
        self._reassigned: dict[int, dict[int, int]] = {}  # the grants' versions, by former node id and batch id
        self._outdated_ids: set[int] = set()  # of the nodes whose view lacks a reassigned batch

    @property
    def lost_claims(self) -> Sequence[tuple[int, int]]:
        return self._path_check.lost_claims

    def handle_claim(self, node_id: int, claim: Claim) -> ClaimReply:
        stage, ticket = self._stage, claim.ticket
        if not stage.layout.is_last:
            raise UnavailableError(f"node {node_id} of stage {stage.stage_index} sent a claim; only the last stage may")
        receipt = self._verify_receipt(claim.receipt)
        hop_rules.validate_forward_receipt(receipt, claim.receipt.signer_id, stage.stage_index, receipt.token_digest)
        hop_rules.verify_ticket(ticket, receipt, stage.secret.grant_signer.public_key)
        path = hop_rules.extend_path(receipt.path, node_id)
        earlier, signed_path = self._claims.get(ticket.batch_id), SignedPath(ticket, path, claim.path_signatures)
        if (earlier and earlier.ticket.lease_step > ticket.lease_step) or not self._is_fresh(receipt.version):
            return ClaimReply()
        earlier = earlier if earlier and earlier.ticket.lease_step == ticket.lease_step else None
        is_repeated = earlier == signed_path  # The reply to this claimant may have been lost.
        if not self._path_check.check_claim(signed_path, earlier) or (earlier and not is_repeated):
            return ClaimReply()
        if not self._senders.contains_path(unpack_ids(receipt.path)):
            stage.emit("claim_refused", batch_id=ticket.batch_id, path=path)
            return ClaimReply()
        if not is_repeated:
            self._claims[ticket.batch_id] = signed_path
            self._unreported_ids.add(ticket.batch_id)
        if self.get_probe_index(ticket) is not None:
            return ClaimReply(is_probe=True)
        grant = Grant(ticket.batch_id, receipt.version, path, receipt.token_digest, run_id=ticket.run_id)
        return ClaimReply(stage.secret.sign_grant(grant))

    def handle_repair(self, node_id: int, claim: ClaimRepair) -> ClaimReply:
        """Add node_id to a grant as this stage's substitute, if nobody else can still accumulate the batch."""
        stage, stage_index = self._stage, self._stage.stage_index
        grant = self._read_grant(claim.grant)
        try:
            gradient = self._verify_receipt(claim.gradient_receipt)
            hop_rules.validate_backward_receipt(gradient, claim.gradient_receipt.signer_id, grant, stage_index + 1)
        except ProtocolError as error:  # the substitute lacks the signer's key, and may have moved since it asked
            raise UnavailableError(str(error)) from error
        original_id = hop_rules.get_assigned_id(grant, stage_index) or 0
        if original_id == node_id:
            return ClaimReply(stage.secret.sign_grant(grant))
        owner, substitute_stages = Owner(node_id, grant.version), grant.substitute_stages
        refusal = stage.state.find_refusal(stage_index, min(grant.version, stage.state.step), [grant.batch_id], set())
        if (
            self._owners.get(grant.batch_id, owner) != owner  # The reply to this substitute may have been lost.
            or stage_index in substitute_stages
            or node_id in unpack_ids(grant.path)
            or refusal not in (None, "unleased_batch")  # This log may still lack the lease.
        ):
            return ClaimReply()
        if (original := self._members.get(original_id)) and original.is_reachable:
            if grant.version > original.join_step:  # No restart explains the loss, so the predecessor must report it.
                return ClaimReply()
            query = self._queries.setdefault((original_id, grant.batch_id), HopQuery(grant.version))
            if not query.is_released:  # The predecessor repeats a refused repair.
                stage.send(original_id, QueryHop(grant.batch_id))
                return ClaimReply()
        self._owners[grant.batch_id] = owner
        self._record_reassignment(original_id, grant)
        path, substitute_stages = hop_rules.extend_path(grant.path, node_id), [*substitute_stages, stage_index]
        grant = msgspec.structs.replace(grant, path=path, substitute_stages=substitute_stages)
        return ClaimReply(stage.secret.sign_grant(grant))

    def handle_release(self, node_id: int, batch_id: int) -> None:
        if query := self._queries.get((node_id, batch_id)):
            self._queries[node_id, batch_id] = query._replace(is_released=True)

    def read_submission(self, node_id: int, header: UpdateHeader, encoded_grants: Sequence[bytes]) -> list[Grant]:
        """Raise ProtocolError unless the header's batches, version and dependencies follow from grants to node_id."""
        stage = self._stage
        if header.stage_index != stage.stage_index:
            raise UnavailableError(f"node {node_id} has moved from stage {header.stage_index}")
        grants = list(map(self._read_grant, encoded_grants))
        if [grant.batch_id for grant in grants] != header.batch_ids:
            raise ProtocolError(f"update {header.sequence} of node {node_id} lists a batch without its grant")
        dependency_ids: set[int] = set()
        for grant in grants:
            hop_rules.validate_assignment(grant, stage.stage_index, node_id)
            dependency_ids.update(unpack_ids(grant.path))
        if header.version > min(grant.version for grant in grants):
            raise ProtocolError(f"update {header.sequence} has version={header.version}, newer than one of its grants")
        if list(unpack_ids(header.dependencies)) != sorted(dependency_ids):
            raise ProtocolError(f"update {header.sequence} has other dependencies than the paths of its grants")
        if not dependency_ids <= stage.state.nodes.keys():
            raise UnavailableError(f"update {header.sequence} depends on a node that is not in this coordinator's log")
        return grants

    def consume_grants(self, update: SubmittedUpdate, grants: Sequence[Grant]) -> bool:
        """Return False if an earlier submission or a substitute has taken one of the grants."""
        if not all(self._may_consume(update, grant.batch_id) for grant in grants):
            return False
        self._owners.update({grant.batch_id: Owner(update.node_id, grant.version, update) for grant in grants})
        stage = self._stage
        for grant in grants:
            if later_ids := unpack_ids(grant.path)[stage.stage_index + 1 : stage.config.model.stage_count]:
                self._offenses.record_edge(update.node_id, later_ids[0], has_failed=False)
        return True

    def record_duplicates(self, node_id: int, grants: Sequence[Grant]) -> None:
        """Find the batches for which an update of node_id is refused, so that the node can salvage its other hops."""
        stage = self._stage
        for grant in grants:
            owner = self._owners.get(grant.batch_id)
            is_saved = (
                stage.state.batches.find_conflict(stage.stage_index, [grant.batch_id], set()) == "duplicate_batch"
            )
            if is_saved or (owner and owner.node_id != node_id):
                self._record_reassignment(node_id, grant)

    def list_reassigned_ids(self, node_id: int) -> list[int]:
        return list(self._reassigned.get(node_id, ()))

    def take_outdated_ids(self) -> list[int]:
        """Return the members for which list_reassigned_ids has grown since the previous call."""
        node_ids, self._outdated_ids = self._outdated_ids, set()
        return sorted(node_id for node_id in node_ids if node_id in self._members)

    def get_probe_index(self, ticket: Ticket) -> int | None:
        return self._stage.secret.get_probe_index(
            ticket.batch_id, ticket.lease_step, self._stage.config.verification.probe_rate
        )

    def take_unreported_claim(self, node_id: int, batch_id: int) -> SignedPath | None:
        """Return the node's claim of the batch, once: a repeated loss would outweigh the others in path scores."""
        if batch_id not in self._unreported_ids or unpack_ids(self._claims[batch_id].path)[-1] != node_id:
            return None
        self._unreported_ids.remove(batch_id)
        return self._claims[batch_id]

    def handle_step_saved(self) -> None:
        self._path_check.handle_step_saved()
        self._claims = {key: claim for key, claim in self._claims.items() if self._is_fresh(claim.ticket.lease_step)}
        self._unreported_ids &= self._claims.keys()
        self._owners = {key: owner for key, owner in self._owners.items() if self._is_fresh(owner.version)}
        self._queries = {key: query for key, query in self._queries.items() if self._is_fresh(query.version)}
        self._reassigned = {
            node_id: fresh_versions
            for node_id, versions in self._reassigned.items()
            if (fresh_versions := {key: version for key, version in versions.items() if self._is_fresh(version)})
        }

    def _record_reassignment(self, node_id: int, grant: Grant) -> None:
        if grant.batch_id not in (versions := self._reassigned.setdefault(node_id, {})):
            versions[grant.batch_id] = grant.version
            self._outdated_ids.add(node_id)

    def _may_consume(self, update: SubmittedUpdate, batch_id: int) -> bool:
        """An update that can no longer be saved returns its grants, so that its node can salvage the valid hops."""
        owner = self._owners.get(batch_id) or Owner(update.node_id, 0)
        return owner.node_id == update.node_id and (
            (earlier := owner.update) is None
            or earlier.update_id == update.update_id
            or not self._is_fresh(earlier.header.version)
            or earlier.refusal == "flagged_dependency"
            or self._stage.state.depends_on_flagged(earlier.header.dependencies)
        )

    def _read_grant(self, encoded_grant: bytes) -> Grant:
        grant = decode(encoded_grant, Grant)
        if grant.tag != self._stage.secret.derive_grant_tag(grant):
            raise ProtocolError(f"the grant of batch {grant.batch_id} was not issued by this run")
        return grant

    def _verify_receipt(self, signed: Signed) -> Receipt:
        if (signer := self._stage.state.nodes.get(signed.signer_id)) is None:
            raise UnavailableError(f"node {signed.signer_id} is not in this coordinator's log")
        return signed.verify(Receipt, signer.public_key)

    def _is_fresh(self, version: int) -> bool:
        # This supervisor may apply a commit a moment after the first stage's supervisor does.
        state = self._stage.state
        return version >= state.min_version and is_fresh(
            min(version, state.step), state.step, self._stage.config.pipeline.max_staleness
        )
