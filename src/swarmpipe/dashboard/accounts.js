// The account search, and the details of flags.
import { createElement, createList, fetchJson, formatCount, getElement, renderChanged } from "./elements.js";

const formatCredit = (credit) =>
  Object.entries(credit).map(([state, amount]) => `${formatCount(amount)} ${state}`).join(", ");

export function createFlag(flag, isOpen) {
  const ranges = Object.entries(flag.saved_steps).map(([stage, [first, last]]) => `${first} to ${last} of stage ${stage}`);
  const time = new Date(1000 * flag.unix_time).toLocaleString();
  const details = createElement("details", "flag",
    createElement("summary", "", `Node ${flag.node_id} of ${flag.account}, after step ${formatCount(flag.step)} (${time})`),
    createList([
      `Reason: ${flag.reason}`,
      `Evidence: ${flag.evidence_id}`,
      `Saved steps with its updates: ${ranges.join("; ") || "none"}`,
      ...flag.actions,
    ]));
  details.open = isOpen;
  return details;
}

function createNode(node) {
  const heading = `Node ${node.node_id}, stage ${node.stage_index}, ${node.condition}: ${formatCredit(node.credit)}`;
  return createElement("div", "node", heading, createList(node.reasons), ...(node.flag ? [createFlag(node.flag, true)] : []));
}

function createAccount(account) {
  const omittedCount = account.node_count - account.nodes.length;
  return createElement("div", "account",
    createElement("strong", "", account.account), `: ${formatCredit(account.credit)}`,
    ...account.nodes.map(createNode),
    omittedCount ? `and ${omittedCount} more nodes; search for a node id` : "");
}

function createMatches({ match_count: matchCount, accounts }) {
  const text = matchCount ? `The first ${accounts.length} of ${formatCount(matchCount)} accounts.` : "No account matches.";
  const notes = matchCount && matchCount === accounts.length ? [] : [createElement("p", "muted", text)];
  return [...notes, ...accounts.map(createAccount)];
}

export async function refreshAccounts() {
  const getQuery = () => getElement("search").value.trim();
  const query = getQuery();
  if (!query) return renderChanged("accounts", null, () => []);
  try {
    const matches = await fetchJson(`accounts.json?${new URLSearchParams({ query })}`);
    if (query === getQuery()) renderChanged("accounts", matches, () => createMatches(matches));
  } catch (error) {
    renderChanged("accounts", error.message, () => [createElement("p", "alert", `The search failed: ${error.message}`)]);
  }
}
