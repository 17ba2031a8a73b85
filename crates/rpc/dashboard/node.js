// Reading from the node, at a pace that it will not feel.

const INTERVAL_MS = 2000;
const PATIENCE_MS = 15000;
/** A panel rests this many times as long as its read took, so a struggling node is asked less. */
const REST_FACTOR = 20;

async function get(path, query = {}) {
  // Not relative: a browser refuses to fetch from an address that has the password in it.
  const url = new URL(path, location.origin + location.pathname);
  url.search = new URLSearchParams(Object.entries(query).filter(([, value]) => value != null));
  const options = { cache: "no-store", signal: AbortSignal.timeout(PATIENCE_MS) };
  const response = await fetch(url, options).catch(() => {
    throw new Error("The node does not answer");
  });
  if (response.status === 401) throw new Error("The password has changed; reload to sign in again");
  return response;
}

export async function read(name, query) {
  const response = await get(`dashboard/${name}`, query);
  if (response.ok) return response.json();
  throw new Error(response.status === 503 ? "The node is not ready" : `Error ${response.status}`);
}

/** Maps each name to its value, or to its values by label. `now` is the node's own clock. */
export async function readMetrics() {
  const response = await get("metrics");
  if (!response.ok) throw new Error("The node is not ready");
  const metrics = { now: Date.parse(response.headers.get("Date")) / 1000 };
  const lines = (await response.text()).matchAll(/^(\w+)(?:\{\w+="(.*)"\})? (\S+)$/gm);
  for (const [, name, label, text] of lines) {
    const value = /inf/i.test(text) ? Infinity : Number(text);
    if (label === undefined) metrics[name] = value;
    else (metrics[name] ??= {})[label] = value;
  }
  return metrics;
}

/** Keeps one panel fresh. Only its latest read is ever drawn. */
export class Feed {
  static isPaused = false;
  /** Why the last read failed, if it did. */
  failure;
  #turn = 0;
  #timer;

  constructor(load, draw, afterEach) {
    Object.assign(this, { load, draw, afterEach });
  }

  async refresh() {
    const [turn, start] = [++this.#turn, performance.now()];
    clearTimeout(this.#timer);
    try {
      const data = await this.load();
      if (turn !== this.#turn) return;
      this.draw(data);
      this.failure = undefined;
    } catch (error) {
      if (turn !== this.#turn) return;
      this.failure = error.message;
    }
    this.afterEach();
    const rest = this.failure ? 0 : Math.min(PATIENCE_MS, REST_FACTOR * (performance.now() - start));
    this.#timer = setTimeout(() => {
      if (!Feed.isPaused && !document.hidden) this.refresh();
    }, Math.max(INTERVAL_MS, rest));
  }
}
