// The topic's figures and shard tree.

/** @import { Shard, Topic } from "./api.js" */
import { explainFault } from "./api.js";
import { createElement, formatAge, renderAlerts, renderBadge, renderChildren } from "./dom.js";
import { advanceAges, isStale } from "./freshness.js";

/**
 * @param {Topic} topic
 * @param {number} elapsedMs
 * @returns {Topic} what a lookup of the same snapshot would report after elapsedMs
 */
function ageTopic(topic, elapsedMs) {
  const shards = advanceAges(topic.shards, elapsedMs);
  const stalePrefixes = shards.every(isStale) ? [""] : shards.filter(isStale).map((shard) => shard.prefix);
  const faults = [
    ...(topic.faults ?? []).filter((fault) => !stalePrefixes.some((prefix) => fault.prefix.startsWith(prefix))),
    ...stalePrefixes.map((prefix) => ({ prefix, reason: "stale", detail: "" })),
  ];
  return { ...topic, shards, faults, status: faults.length > 0 ? "partial" : topic.status };
}

/**
 * @param {Topic} received
 * @param {number} elapsedMs the time since the response
 * @param {Error} [refusal] of a later request
 */
export function renderTopic(received, elapsedMs, refusal) {
  const topic = ageTopic(received, elapsedMs);
  const faults = topic.faults ?? [];
  const isComplete = topic.status === "complete" && !refusal;
  const isEmpty = isComplete && topic.population === 0;
  const incompleteState = topic.shards.every(isStale) ? "stale" : "partial";
  renderBadge("topic-state", isEmpty ? "empty" : isComplete ? "complete" : incompleteState);
  renderAlerts("topic-alerts", [
    ...(isEmpty ? ["Nobody provides this topic. Names are case-sensitive, so check the spelling."] : []),
    ...(topic.warnings ?? []),
    ...(refusal ? [refusal.message] : faults.map(explainFault)),
  ]);
  renderChildren(
    "topic-figures",
    createFigure(isComplete ? "Live providers" : "Providers last certified", topic.population.toLocaleString()),
    createFigure("Shards", topic.shards.length.toLocaleString()),
    createFigure("Oldest certificate", formatAge(Math.max(0, ...topic.shards.map((shard) => shard.age_ms)))),
    createFigure("Generation", topic.generation.toLocaleString()),
  );
  const faultyPrefixes = faults.map((fault) => fault.prefix);
  renderChildren("shard-tree", createSubtree("", topic.shards, faultyPrefixes));
}

export function renderPendingTopic() {
  renderBadge("topic-state", "checking");
  renderAlerts("topic-alerts", []);
  renderChildren("topic-figures", createFigure("Live providers", "…"));
  renderChildren("shard-tree");
}

/**
 * Removes the figures, whose ages would otherwise appear current.
 * @param {Error} error
 */
export function renderTopicError(error) {
  renderBadge("topic-state", "unavailable");
  renderAlerts("topic-alerts", [error.message]);
  renderChildren("topic-figures");
  renderChildren("shard-tree");
}

/**
 * @param {string} label
 * @param {string} value
 */
function createFigure(label, value) {
  return createElement("div", createElement("dt", label), createElement("dd", value));
}

/**
 * Builds an icicle chart, in which the width of a subtree follows its provider count.
 * @param {string} prefix
 * @param {Shard[]} shards all leaf shards of the topic
 * @param {string[]} faultyPrefixes
 * @returns {HTMLElement}
 */
function createSubtree(prefix, shards, faultyPrefixes) {
  const leaves = shards.filter((shard) => shard.prefix.startsWith(prefix));
  const count = leaves.reduce((sum, shard) => sum + shard.count, 0);
  const label = createElement(
    "div.shard",
    createElement("code", `${prefix}*`),
    createElement("strong", count.toLocaleString()),
  );
  const subtree = createElement("div.subtree", label);
  subtree.style.flexGrow = String(Math.max(count, 1));
  if (leaves.length > 1) {
    const children = [..."0123"].map((digit) => createSubtree(prefix + digit, leaves, faultyPrefixes));
    subtree.append(createElement("div.children", ...children));
  } else if (leaves.length === 1) {
    label.classList.add("leaf");
    label.dataset.state = faultyPrefixes.some((faulty) => prefix.startsWith(faulty)) ? "partial" : "complete";
    label.title = `Cohort ${leaves[0].cohort}, count bucket ${leaves[0].count_bucket}`;
    label.append(createElement("small", formatAge(leaves[0].age_ms)));
  }
  return subtree;
}
