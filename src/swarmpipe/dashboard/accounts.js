// The account search, and the details of flags and appeals.
import { createElement, createList, fetchJson, formatCount, formatTime, getElement, renderChildren } from "./elements.js";

const formatCredit = ({ final, pending, held, void: voided, refused, compensation }) =>
  `${formatCount(final)} final, ${formatCount(pending)} pending (${formatCount(held)} held) and ${formatCount(voided)} void credits; `
  + `${compensation ? `${formatCount(compensation)} compensated; ` : ""}${formatCount(refused)} refused hops`;

// dashboard.js searches for the query in the address.
export function createSearchLink(query, text = query) {
  const link = createElement("a", "", text);
  link.href = `#${new URLSearchParams({ query })}`;
  return link;
}

const describeOwner = (row) => [createSearchLink(row.node_id, `Node ${row.node_id}`), " of ", createSearchLink(row.account)];

export function createAppeal(appeal) {
  return createElement("div", "appeal", ...appeal.earlier_appeals.map(createAppeal),
    ...describeOwner(appeal), ` appealed on ${formatTime(appeal.unix_time)}:`,
    createElement("blockquote", "", appeal.message),
    ...(appeal.answer ? ["The answer was:", createElement("blockquote", "", appeal.answer)] : [createList(appeal.actions)]));
}

export function createFlag(flag, isOpen) {
  const ranges = Object.entries(flag.saved_steps).map(([stage, [first, last]]) => `${first} to ${last} of stage ${stage}`);
  const details = createElement("details", "flag",
    createElement("summary", "", ...describeOwner(flag), `, after step ${formatCount(flag.step)} (${formatTime(flag.unix_time)}) `,
      createElement("span", "alert", flag.appeal?.answer === "" ? "appealed" : "")),
    createList([
      `Reason: ${flag.reason}`,
      `Evidence: ${flag.evidence_id}`,
      `Saved steps with its updates: ${ranges.join("; ") || "none"}`,
      ...flag.actions,
    ]),
    flag.appeal ? createAppeal(flag.appeal) : "");
  return Object.assign(details, { open: isOpen, key: flag.node_id });
}

function createNode(node) {
  const heading = `Node ${node.node_id}, stage ${node.stage_index}, ${node.condition}: ${formatCredit(node.credit)}`;
  return createElement("div", "node", heading, createList(node.reasons),
    node.flag ? createFlag(node.flag, true) : "", node.appeal ? createAppeal(node.appeal) : "");
}

function createAccount(account) {
  const omittedCount = account.node_count - account.nodes.length;
  return createElement("div", "account", createElement("strong", "", account.account),
    `: ${account.node_count ? formatCredit(account.credit) : "invited, but no machine is credited to this account"}`,
    ...account.nodes.map(createNode),
    omittedCount ? `and ${omittedCount} more nodes; search for a node id` : "");
}

function createMatches({ match_count: matchCount, accounts }) {
  const text = matchCount ? `The first ${accounts.length} of ${formatCount(matchCount)} accounts.` : "No account matches.";
  const notes = matchCount && matchCount === accounts.length ? [] : [createElement("p", "muted", text)];
  return [...notes, ...accounts.map(createAccount)];
}

let shownQuery = "";

// After a failure, the result of the same query stays, like the rest of a page that is not live.
export async function refreshAccounts() {
  const getQuery = () => getElement("search").value.trim();
  const query = getQuery();
  const showResult = (resultQuery, ...children) => {
    if (query !== getQuery()) return;
    shownQuery = resultQuery;
    renderChildren("accounts", ...children);
  };
  if (!query) return showResult("");
  try {
    const matches = await fetchJson(`accounts.json?${new URLSearchParams({ query })}`);
    showResult(query, ...createMatches(matches));
  } catch {
    if (query !== shownQuery) showResult("", createElement("p", "alert", "The search failed, because the coordinator does not answer."));
  }
}
