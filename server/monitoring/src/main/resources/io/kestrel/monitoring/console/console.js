// Shows view.json, twice a second. Everything from the cluster enters the page as text, never as markup.

import {clock, linear, logarithmic, plot} from './plot.js';

const PERIOD_MS = 500;
const RATES = {requests: 'requests', results: 'results', trades: 'trades', refusals: 'refused'};
const WAITS = {p50Ms: 'median', p99Ms: '99th percentile'};

const find = selector => document.querySelector(selector);
const grouped = digits => BigInt(digits).toLocaleString('en');
const rounded = value => value.toLocaleString('en', {maximumSignificantDigits: 3});
const rate = value => Math.round(value).toLocaleString('en', {notation: value < 1e5 ? 'standard' : 'compact', maximumFractionDigits: 1});
const wait = ms => ms < 1000 ? `${rounded(ms)} ms` : `${rounded(ms / 1000)} s`;
const isReplicated = group => !['gateway', 'ledger', 'feed', 'api'].includes(group);

function size(bytes) {
  const power = Math.min(3, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${rounded(bytes / 1024 ** power)} ${['B', 'KiB', 'MiB', 'GiB'][power]}`;
}

function element(tag, className, ...children) {
  const node = Object.assign(document.createElement(tag), {className});
  node.append(...children);
  return node;
}

/** Leaves alone what has not changed, so that a selection or a tooltip lasts. */
function fill(parent, children) {
  children.forEach((child, i) => {
    const old = parent.children[i];
    if (!old) {
      parent.append(child);
    } else if (!old.isEqualNode(child)) {
      old.replaceWith(child);
    }
  });
  [...parent.children].slice(children.length).forEach(extra => extra.remove());
}

/** Why a group cannot do its job, or nothing. */
function outage(group, nodes) {
  if (isReplicated(group)) {
    return nodes.some(node => node.role === 'leader') ? '' : `${group} has no leader`;
  }
  return nodes.some(node => node.healthy) ? '' : `no ${group} is working`;
}

function nodeRow(node) {
  const row = element('div', `node ${node.role}`, element('span', 'name', node.name), element('span', 'role', node.role));
  row.title = node.address;
  if (node.note) {
    row.append(element('span', 'note', node.note));
  }
  return row;
}

function groupCard([group, nodes]) {
  const term = Math.max(...nodes.map(node => node.term));
  const title = element('h2', '', group, element('small', '', term ? `term ${term}` : ''));
  const card = element('section', outage(group, nodes) ? 'group bad' : 'group', title, ...nodes.map(nodeRow));
  card.id = `group-${group}`;
  return card;
}

function streamRow(stream) {
  const positions = [stream.produced, stream.published, stream.consumed, stream.trimmed].map(grouped);
  const cells = [stream.name, ...positions, size(stream.heldBytes), stream.holdUp];
  const row = element('tr', stream.stalled ? 'bad' : '', ...cells.map(text => element('td', '', text)));
  row.id = `stream-${stream.name}`;
  return row;
}

function showPlot(section, view, names, scale, format) {
  const latest = key => view.points.at(-1)?.[key] ?? null;
  fill(section.querySelector('.legend'), Object.entries(names).map(([key, name]) =>
    element('span', key, element('b', '', latest(key) === null ? '–' : format(latest(key))), name)));
  plot(section.querySelector('svg'), view, Object.keys(names), scale, format);
}

function showVerdict(className, textContent) {
  Object.assign(find('#verdict'), {className, textContent});
}

function judge(view, groups) {
  const outages = groups.map(([group, nodes]) => outage(group, nodes)).filter(Boolean);
  const stalls = view.streams.filter(stream => stream.stalled).map(stream => `${stream.name} is held up`);
  const ailing = view.nodes.filter(node => !node.healthy)
    .map(node => `${node.name} is ${node.role === 'serving' ? 'waiting' : node.role}`);
  const troubles = [...outages, ...stalls, ...ailing];
  const more = troubles.length > 1 ? `, and ${troubles.length - 1} more` : '';
  const tone = outages.length + stalls.length > 0 ? 'bad' : ailing.length > 0 ? 'warn' : 'good';
  showVerdict(tone, troubles.length > 0 ? troubles[0] + more : `All ${view.nodes.length} nodes are working`);
}

function show(view) {
  const groups = [...Map.groupBy(view.nodes, node => node.group)];
  find('#cluster').textContent = `cluster ${view.cluster.slice(0, 8)}`;
  judge(view, groups);
  fill(find('#groups'), groups.map(groupCard));
  fill(find('#streams'), view.streams.map(streamRow));
  fill(find('#events'), view.events.map(event =>
    element('li', event.kind, element('time', '', clock(event.timeMs)), element('span', '', event.text))));
  showPlot(find('#rates'), view, RATES, linear, rate);
  showPlot(find('#waits'), view, WAITS, logarithmic, wait);
}

async function refresh() {
  try {
    const response = await fetch('view.json', {signal: AbortSignal.timeout(5000)}).catch(() => {
      throw new Error('the console does not answer; this is the last that it showed');
    });
    if (!response.ok) {
      throw new Error(await response.text());
    }
    show(await response.json());
    find('main').className = '';
  } catch (failure) {
    showVerdict('warn', failure.message);
    find('main').className = 'stale';
  }
  setTimeout(refresh, PERIOD_MS);
}

refresh();
