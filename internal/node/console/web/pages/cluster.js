// The cluster: who leads, who lags, what is being changed, and how fast it all goes.

import { h } from "../kit/dom.js";
import { count, duration, num, size, word } from "../kit/format.js";
import { plot, Samples } from "../kit/plot.js";
import { live } from "../kit/regions.js";
import { badge, card, empty, heading, table, tiles } from "../kit/widgets.js";

const listed = 100;
// Each look asks every node, so a large cluster gets fewer.
const msPerNode = 20;

export function cluster(page) {
  const samples = new Samples();
  let before, nodeCount = 0;
  const draw = async () => {
    const at = performance.now(); // The nodes that answer do so at once, however long a silent one holds the rest up.
    const { layout = {}, nodes = [], operations } = await page.call("Cluster/Status", {});
    const replicas = nodes.flatMap(({ node, replicas = [] }) => replicas.map((replica) => ({ ...replica, node: node.id, zone: node.zone })));
    const byPartition = Map.groupBy(replicas, (replica) => num(replica.partition));
    const partitions = (layout.partitions ?? []).map((partition) => survey(partition, byPartition.get(num(partition.id)) ?? [], num(layout.replicas)));
    const now = { at, work: new Map(replicas.map((r) => [`${r.node}/${r.partition}`, r.led ?? {}])) };
    if (before) samples.add(between(before, now));
    [before, nodeCount] = [now, nodes.length];
    return [
      summary(nodes, partitions, operations, layout.settings?.leaderZones),
      h("div.pair",
        plot("Each second", samples, [["commands", "commands"], ["steps", "steps"]], count),
        plot("Time to commit", samples, [["p50", "p50"], ["p99", "p99"]], duration)),
      operations ? card("Operations", h("div.rows", table(operationColumns, operations))) : h("div"),
      troubledFirst("Partitions", partitionColumns, partitions, (p) => !p.leader || !p.whole),
      troubledFirst("Nodes", nodeColumns, nodes, (n) => n.error || ailments(n)),
    ];
  };
  return [heading("Cluster"), live(page, draw, () => Math.max(1000, nodeCount * msPerNode))];
}

// survey finds a partition's leader. A deposed one may not know yet, so the latest term wins.
function survey(partition, replicas, wanted) {
  const [leader] = replicas.filter((r) => r.role === "leader").sort((a, b) => num(b.term) - num(a.term));
  const members = partition.nodes.map((node) => replicas.find((r) => r.node === node) ?? { node, problem: "no answer" });
  const bytes = Math.max(0, ...members.map((m) => num(m.bytes))); // Data without a leader is still there.
  return { ...partition, leader, members, bytes, whole: members.length >= wanted && members.every((m) => !m.problem && !leader?.behind?.includes(m.node)) };
}

// between gives the rates and latencies from one look to the next. A replica that has restarted counts from zero again, and is left out once.
function between(before, now) {
  let [commands, steps, bounds, counts] = [0, 0, [], []];
  for (const [replica, work] of now.work) {
    const old = before.work.get(replica);
    if (!old || num(work.commands) < num(old.commands)) continue;
    commands += num(work.commands) - num(old.commands);
    steps += num(work.steps) - num(old.steps);
    bounds = work.commits?.boundsUs ?? bounds;
    work.commits?.counts?.forEach((n, i) => (counts[i] = num(counts[i]) + Math.max(num(n) - num(old.commits?.counts?.[i]), 0)));
  }
  const seconds = (now.at - before.at) / 1000;
  return { commands: commands / seconds, steps: steps / seconds, p50: quantile(0.5, bounds, counts), p99: quantile(0.99, bounds, counts) };
}

// quantile is in milliseconds, and takes each bucket to be evenly filled. It is undefined for an empty histogram.
function quantile(share, bounds, counts) {
  let rank = share * counts.reduce((sum, n) => sum + n, 0);
  for (const [i, n] of counts.entries()) {
    if (n > 0 && rank <= n) {
      const low = num(bounds[i - 1]);
      return (low + ((num(bounds[i] ?? low) - low) * rank) / n) / 1000;
    }
    rank -= n;
  }
}

function summary(nodes, partitions, operations = [], leaderZones = []) {
  const share = (label, all, good) => [label, `${count(all.filter(good).length)} of ${count(all.length)}`, !all.every(good) && "bad"];
  return tiles([
    share("Nodes answering", nodes, (n) => !n.error),
    share("Partitions with a leader", partitions, (p) => p.leader),
    share("Partitions with every replica", partitions, (p) => p.whole),
    ...(leaderZones.length > 0 ? [share(`Led in zone ${leaderZones.join(" or ")}, as preferred`, partitions.filter((p) => p.id), (p) => leaderZones.includes(p.leader?.zone))] : []),
    ["Operations under way", count(operations.length)],
    ["Data on disk", size(partitions.reduce((sum, p) => sum + p.bytes, 0))],
  ]);
}

function troubledFirst(title, columns, items, troubled) {
  const sorted = [...items.filter(troubled), ...items.filter((item) => !troubled(item))];
  return card(title, h("div.rows", table(columns, sorted.slice(0, listed))),
    items.length > listed && empty(`These are ${listed} of ${count(items.length)}, with any in trouble first.`));
}

function follower(member, leader) {
  if (member.problem) return badge("bad", `node ${member.node}: ${member.problem}`);
  if (!leader) return badge("warn", `node ${member.node}: ${member.role}`);
  const lag = Math.max(num(leader.commitIndex) - num(member.appliedIndex), 0);
  return badge(leader.behind?.includes(member.node) ? "warn" : "idle", `node ${member.node}, ${count(lag)} behind`);
}

const partitionColumns = [
  ["Partition", (p) => p.id ?? "directory"],
  ["Slots", (p) => (p.id ? `${num(p.slot)}–${p.slotEnd - 1}` : "–")],
  ["Leader", (p) => (p.leader ? badge("good", `node ${p.leader.node}${p.leader.zone ? `, zone ${p.leader.zone}` : ""}`) : badge("bad", "none"))],
  ["Followers, and their lag in log entries", (p) => p.members.filter((m) => m !== p.leader).map((m) => [follower(m, p.leader), " "]), "wide"],
  ["Commands/s", (p) => count(p.leader?.commandsPerS), "number"],
  ["On disk", (p) => (p.bytes ? size(p.bytes) : "–"), "number"],
];

// ailments names what is half broken on a node that answers: its cut links, and the first replica that is less fit than its peers.
function ailments({ detours = [], replicas = [] }) {
  const links = detours.length > 0 && `it has no link to node ${detours.map((d) => d.to).join(", ")}`;
  return [links, replicas.find((r) => r.ailment)?.ailment.detail].filter(Boolean).join("; ");
}

function nodeState(status) {
  const { node, error, stopping } = status;
  if (error) return [badge("bad", node.lost ? "lost" : "no answer"), " ", h("span.quiet", error)];
  if (stopping) return badge("warn", "stopping");
  if (ailments(status)) return [badge("warn", "ailing"), " ", h("span.quiet", ailments(status))];
  return node.duty ? badge("warn", word(node.duty)) : badge("good", "up");
}

const nodeColumns = [
  ["Node", ({ node }) => node.id],
  ["Address", ({ node }) => h("code", node.addr)],
  ["Zone", ({ node }) => node.zone ?? "–"],
  ["State", nodeState, "wide"],
  ["Replicas", ({ replicas = [], error }) => (error ? "–" : replicas.length), "number"],
  ["Leads", ({ replicas = [], error }) => (error ? "–" : replicas.filter((r) => r.role === "leader").length), "number"],
];

const operationColumns = [
  ["Operation", (op) => `${op.kind} ${num(op.subject)}`],
  ["Progress", (op) => op.progress, "wide"],
  ["Waiting for", (op) => op.waiting, "wide"],
];
