// Draws lines over time in an SVG element.

const MARGIN = {left: 54, right: 8, top: 18, bottom: 20};
const LEAST_SPAN_MS = 30_000;
const LABEL_WIDTH = 150;

export const clock = timeMs => new Date(timeMs).toLocaleTimeString('en-GB');

function shape(tag, attributes, text = '') {
  const node = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.textContent = text;
  return node;
}

/** An axis from zero, in round steps. */
export function linear(values) {
  const rough = values.reduce((a, b) => Math.max(a, b), 4) / 4;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = [1, 2, 5, 10].map(factor => factor * power).find(round => round >= rough);
  const steps = Math.ceil(4 * rough / step);
  return {ticks: Array.from({length: steps + 1}, (_, i) => i * step), share: value => value / (steps * step)};
}

/** An axis in powers of ten, on which a failover's spike does not flatten the usual waits. */
export function logarithmic(values) {
  const low = Math.floor(Math.log10(values.reduce((a, b) => Math.min(a, b), 1)));
  const high = Math.ceil(Math.log10(values.reduce((a, b) => Math.max(a, b), 100)));
  return {
    ticks: Array.from({length: high - low + 1}, (_, i) => 10 ** (low + i)),
    share: value => (Math.log10(value) - low) / (high - low),
  };
}

/** Draws one line for each key of the points, with a gap where it is null, and marks the elections. */
export function plot(svg, {points, events, timeMs}, keys, scale, format) {
  const {width, height} = svg.getBoundingClientRect();
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const startMs = Math.min(points[0]?.timeMs ?? timeMs, timeMs - LEAST_SPAN_MS);
  const axis = scale(points.flatMap(point => keys.map(key => point[key])).filter(value => value !== null));
  const x = atMs => MARGIN.left + (right - MARGIN.left) * (atMs - startMs) / (timeMs - startMs);
  const y = value => bottom - (bottom - MARGIN.top) * axis.share(value);

  const shapes = axis.ticks.flatMap(tick => [
    shape('line', {x1: MARGIN.left, x2: right, y1: y(tick), y2: y(tick)}),
    shape('text', {x: MARGIN.left - 8, y: y(tick) + 4, 'text-anchor': 'end'}, format(tick)),
  ]);
  const stepMs = [10_000, 30_000].find(step => x(startMs + step) - MARGIN.left > 80) ?? 60_000;
  for (let atMs = Math.ceil(startMs / stepMs) * stepMs; x(atMs) < right - 20; atMs += stepMs) {
    shapes.push(shape('text', {x: x(atMs), y: height - 3, 'text-anchor': 'middle'}, clock(atMs)));
  }
  let labelled = Infinity;
  for (const event of events.filter(each => each.kind === 'leader' && each.timeMs >= startMs)) {
    const at = x(event.timeMs);
    shapes.push(shape('line', {class: 'election', x1: at, x2: at, y1: 2, y2: bottom}));
    if (labelled - at > LABEL_WIDTH && at > LABEL_WIDTH) {
      shapes.push(shape('text', {x: at - 5, y: 11, 'text-anchor': 'end'}, `new ${event.group} leader`));
      labelled = at;
    }
  }
  for (const key of keys.toReversed()) {
    // "h0" leaves a dot where a point has no neighbour.
    const steps = points.map((point, i) => point[key] === null ? ''
      : `${i === 0 || points[i - 1][key] === null ? 'M' : 'L'}${x(point.timeMs)} ${y(point[key])}h0`);
    shapes.push(shape('path', {class: key, d: steps.join('')}));
  }
  svg.replaceChildren(...shapes);
}
