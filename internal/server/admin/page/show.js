// What a node says goes into the page through these, and so only as text.

export const whole = n => Math.round(n).toLocaleString("en");
export const rounded = n => Number(n.toPrecision(2));
export const bytes = n => n < 1e3 ? `${whole(n)} B` : n < 1e6 ? `${whole(n / 1e3)} KB` : n < 1e9 ? `${whole(n / 1e6)} MB` : `${rounded(n / 1e9)} GB`;

export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

export const fill = (id, children) => document.getElementById(id).replaceChildren(...children);
