// What the public page tells a visitor: the run, how to join, what a machine gives, and who has chosen to appear.
import { createElement, formatBytes, formatCount, getElement, renderChildren, renderTable } from "./elements.js";

function createInvitation({ signup_url: signupUrl, contact }, hasEnded) {
  if (!signupUrl && !hasEnded) return [`To volunteer, ask ${contact || "the operator of this run"} for an invite.`];
  const link = createElement("a", "button", hasEnded ? "Replace a lost invite" : "Sign up");
  link.href = signupUrl;
  return [
    hasEnded ? "Training has ended, so the run needs no further volunteers. " : "",
    signupUrl ? link : "",
    createElement("span", "muted", contact ? ` Questions go to ${contact}` : ""),
  ];
}

export function renderAbout({ about, phase, public_leaderboard: leaderboard }) {
  const { costs } = about;
  renderChildren("about",
    createElement("p", "description", about.description
      || "Volunteers' computers train one language model together, and earn credit for work that passes its audits."),
    createElement("p", "", ...createInvitation(about, ["settling", "finished"].includes(phase))));
  getElement("costs").hidden = !costs;
  if (costs) {
    renderChildren("traffic", `${formatBytes(costs.monthly_traffic_bytes)} a month, up and down together, on an uplink of `
      + `${costs.upload_mbps} Mbps. You can cap the rate, the monthly traffic and the hours; you then earn less.`);
    renderChildren("wear", `${formatBytes(costs.daily_write_bytes)} of writes a day, which is `
      + `${formatBytes(365 * costs.daily_write_bytes)} a year. Compare that with the rating (TBW) of your SSD.`);
    renderChildren("resources", `${formatBytes(costs.memory_bytes)} of memory, up to ${formatBytes(costs.disk_bytes)} of disk, `
      + "and the electricity of a busy processor.");
  }
  renderTable("public-leaderboard", [
    ["Volunteer", (row) => row.name, "text"],
    ["Final", (row) => formatCount(row.final)],
    ["Pending", (row) => formatCount(row.pending)],
  ], leaderboard, "Nobody has chosen to appear yet.");
}
