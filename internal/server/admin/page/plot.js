// A plot of the last windowSeconds, as SVG.

export const windowSeconds = 90;

const width = 380, height = 150;
const left = 46, right = width - 4, top = 18, bottom = height - 18;

function shape(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// A scale places a value between 0 and 1, and has ticks at round values.
function linear(values) {
  const most = Math.max(2, ...values) / 2, power = 10 ** Math.floor(Math.log10(most));
  const step = power * [1, 2, 3, 5, 10].find(n => n * power >= most);
  return { ticks: [0, step, 2 * step], place: value => value / (2 * step) };
}

function logarithmic(values) {
  const low = Math.floor(Math.log10(Math.min(0.001, ...values)));
  const high = Math.ceil(Math.log10(Math.max(0.01, ...values)));
  const ticks = Array.from({ length: high - low + 1 }, (_, i) => 10 ** (low + i));
  return { ticks, place: value => (Math.log10(value) - low) / (high - low) };
}

// runs splits samples where a series has no value, so that a gap shows as one.
function runs(samples, key) {
  const all = [[]];
  for (const sample of samples) {
    if (sample[key] === undefined) all.push([]);
    else all.at(-1).push(sample);
  }
  return all.filter(run => run.length > 0);
}

export function draw({ title, series, format, log }, samples) {
  const values = series.flatMap(({ key }) => samples.map(s => s[key])).filter(v => v !== undefined);
  const scale = (log ? logarithmic : linear)(values), now = samples.at(-1).time;
  const x = time => right - (right - left) * (now - time) / windowSeconds;
  const y = value => bottom - (bottom - top) * scale.place(value);
  const svg = shape("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": title });

  for (const tick of scale.ticks) {
    svg.append(
      shape("line", { class: "grid", x1: left, x2: right, y1: y(tick), y2: y(tick) }),
      shape("text", { x: left - 6, y: y(tick) + 3, "text-anchor": "end" }, format(tick)));
  }
  for (let ago = 0; ago <= windowSeconds; ago += 30) {
    svg.append(shape("text", { x: x(now - ago), y: height - 3, "text-anchor": ago ? "middle" : "end" }, ago ? `−${ago} s` : "now"));
  }
  for (const { key, tone } of series) {
    for (const run of runs(samples, key)) {
      const points = run.map(s => `${x(s.time)},${y(s[key])}`).join(" ");
      const floor = `${x(run.at(-1).time)},${bottom} ${x(run[0].time)},${bottom}`;
      svg.append(shape("polygon", { class: `area ${tone}`, points: `${points} ${floor}` }), shape("polyline", { class: `line ${tone}`, points }));
    }
  }
  for (const { time, takeover } of samples.filter(s => s.takeover)) {
    const at = x(time), anchor = at > right - 50 ? "end" : "middle";
    svg.append(shape("g", { class: "takeover" },
      shape("line", { x1: at, x2: at, y1: top - 3, y2: bottom }),
      shape("text", { x: at, y: top - 7, "text-anchor": anchor }, takeover)));
  }
  return svg;
}
