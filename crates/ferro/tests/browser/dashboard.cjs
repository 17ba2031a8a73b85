// Drives the dashboard in Chromium. `tests/it/dashboard.rs` starts the nodes and passes the scene.
// $CHROMIUM names another browser binary, and $SCREENSHOTS a folder to keep a picture of each step in.

const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { chromium } = require("playwright-core");

const executablePath =
  process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
if (process.argv[2] === "--probe") process.exit();
const scene = JSON.parse(process.argv[2]);
const { builder, wallet } = scene;

async function call(node, method, ...params) {
  const headers = { Authorization: `Basic ${btoa(node.auth)}` };
  const response = await fetch(node.rpc, { method: "POST", headers, body: JSON.stringify({ method, params }) });
  const { result, error } = await response.json();
  assert.equal(error, null);
  return result;
}

// As `ferro demo --stay` prints it.
const address = (node) => node.rpc.replace("://", `://${node.auth}@`);
const sees = (page, where, text) => page.locator(where).filter({ hasText: text, visible: true }).first().waitFor();
const counts = (page, selector, count) =>
  page.waitForFunction(([it, count]) => document.querySelectorAll(it).length === count, [selector, count]);

const STEPS = {
  async empty(page) {
    await sees(page, "#health", "healthy");
    await sees(page, "#diagram .empty", "The pool is empty");
    await sees(page, "#packages", "Nothing is saved");
    await sees(page, "#refusals", "Nothing has been refused");
    await sees(page, "#peers td", "builder");
    await sees(page, "#figures div", /Builders heard2of 2/);
    await sees(page, "#figures div", /Disk.*Bfree/);
    await sees(page, "#risks", "Nothing is at risk");
    await counts(page, "#group[hidden]", 1);
  },

  async armed(page) {
    await call(wallet, "armpackage", scene.justice);
    await sees(page, "#packages .summary", "1 armed record");
    await sees(page, "#packages .empty", "Only armed records are saved");
  },

  async paging(page) {
    for (const payment of scene.payments) await call(wallet, "sendrawtransaction", payment);
    await sees(page, "#packages button", "All 10");
    await counts(page, "#packages tbody tr", 8);
    await page.getByRole("button", { name: "Older" }).click();
    await counts(page, "#packages tbody tr", 2);
    await page.getByRole("button", { name: "Newer" }).click();
    // Payments have receipts too.
    await sees(page, "#packages td", /^2 of 2$/);
  },

  async cluster(page) {
    await call(wallet, "submitpackage", scene.family);
    await page.getByRole("searchbox").fill(scene.familyTxid);
    await page.keyboard.press("Enter");
    await sees(page, "#cluster .summary", /^3 transactions in 2 chunks/);
    await counts(page, "#cluster path", 2);
    await counts(page, "#packages tbody tr", 1);
    const colours = await page.$$eval("#cluster rect", (all) => all.map((it) => getComputedStyle(it).stroke));
    assert(colours[0] === colours[1] && colours[1] !== colours[2], `${colours}`);

    await page.getByRole("searchbox").fill("0".repeat(64));
    await page.keyboard.press("Enter");
    await sees(page, "#cluster", "not in the pool");
    await sees(page, "#packages", "No saved package holds");
  },

  async diagram(page) {
    await sees(page, "#figures dd", /^13tx/);
    await page.getByRole("button", { name: "Total fees" }).click();
    await page.getByRole("button", { name: "Feerate" }).click();
    const plot = page.locator("#diagram .u-over");
    await plot.hover({ position: { x: (await plot.boundingBox()).width - 2, y: 50 } });
    await sees(page, "#diagram .caption", "14,500 sat in all");
    await plot.click({ position: { x: 2, y: 50 } });
    await sees(page, "#cluster .summary", /^3 transactions/);
  },

  async displaced(page) {
    await call(wallet, "submitpackage", scene.rescue);
    await call(builder, "submitpackage", scene.rival);
    await page.getByRole("button", { name: "Waiting 1" }).click();
    const { refusal } = await call(wallet, "submitpackage", scene.rescue);
    const quote = `${refusal.shortfall_sat.toLocaleString("en")} sat short`;
    await sees(page, "#packages td", `This node: ${quote}`);
    await sees(page, "#packages td", `2 builders: ${quote}`);
    await sees(page, "#risks tr", /sat.*It must outbid a rival/);
    await sees(page, "#refusals td", "insufficient fee");
    await sees(page, "#notices", "Fewer than half of the builders hold 1 saved package");
  },

  async deadline(page) {
    await page.emulateMedia({ colorScheme: "dark" });
    await call(wallet, "submitladder", ...scene.ladder);
    await page.getByRole("button", { name: "All" }).click();
    await sees(page, "#packages tr", /2 of 2rung 2 of 2, 2 blocks left/);
    await sees(page, "#notices", "2 blocks from its deadline");
  },

  async settled(page) {
    await call(builder, "generatetoaddress", 1, scene.address);
    await sees(page, "#packages td", "1 confirmation");
    await sees(page, "#packages .badge", "conflicted");
    await counts(page, "#notices p", 0);
  },

  // Any builder can put what it likes in a refusal.
  async hostile(page) {
    const reason = '<img src="x" id="injected">';
    const refusing = [{ refusal: { reason, detail: reason, conflicts: [] } }];
    const status = { state: "pooled", txids: [], builders: { total: 1, holding: 0, refusing } };
    const json = { packages: [{ txid: scene.familyTxid, feerate: 1, status }] };
    await page.route("**/dashboard/packages*", (route) => route.fulfill({ json }));
    await sees(page, "#packages td", reason);
    await counts(page, "#injected", 0);
  },

  async narrow(page) {
    await page.setViewportSize({ width: 400, height: 800 });
    await page.waitForFunction(() => document.documentElement.scrollWidth <= innerWidth);
  },

  async outage(page) {
    await page.setViewportSize({ width: 1280, height: 720 });
    await page.unrouteAll();
    await page.context().setOffline(true);
    await sees(page, "#health", "unreachable");
    await page.context().setOffline(false);
    await counts(page, ".stale", 0);
    await call(wallet, "stop");
    await sees(page, "#notices", "The node does not answer");
    for (const panel of ["figures", "diagram", "packages", "peers"]) await counts(page, `#${panel}.stale`, 1);
  },

  // A customer chooses the label.
  async gateway(page) {
    const label = '<img src="x" id="injected">';
    await page.goto(address(scene.gateway));
    await sees(page, "#health", "healthy");
    await sees(page, "#risks", "Nothing is at risk");
    await sees(page, "#group .summary", "Saving goes on if 1 machine fails");
    for (const payment of scene.late) await call(scene.gateway, "sendrawtransaction", payment, null, null, label, 1);
    await call(scene.groupBuilder, "generateblock", scene.address, []);
    await sees(page, "#risks .summary", "25 deadlines missed");
    await sees(page, "#notices", "25 saved packages have missed their deadlines");
    await sees(page, "#risks td", label);
    await counts(page, "#injected", 0);
    await counts(page, "#risks tbody tr", 20);
    await page.getByRole("button", { name: "Next" }).click();
    await counts(page, "#risks tbody tr", 5);
    await sees(page, "#risks td", "missed block 1");
  },

  async group(page) {
    await page.goto(address(scene.members[0]));
    await sees(page, "#group .summary", "Saving goes on if 1 machine fails");
    await sees(page, "#group tr", /leads.*is up to date/);
    await call(scene.members[1], "stop");
    await sees(page, "#group td", "does not answer");
    await sees(page, "#group .summary", "Saving stops if one more machine fails");
  },
};

async function main() {
  const browser = await chromium.launch({ executablePath });
  try {
    const page = await browser.newPage();
    page.setDefaultTimeout(120_000);
    const faults = [];
    page.on("pageerror", (error) => faults.push(error.stack));
    page.on("console", (line) => /Failed to load resource/.test(line.text()) || faults.push(line.text()));
    page.on("request", (request) => {
      const isOurs = [wallet, scene.gateway, scene.members[0]].some((node) => new URL(request.url()).host === new URL(node.rpc).host);
      if (!isOurs || request.method() !== "GET") faults.push(`${request.method()} ${request.url()}`);
    });
    await page.goto(address(wallet));
    for (const [name, step] of Object.entries(STEPS)) {
      console.log(name);
      await step(page);
      assert.deepEqual(faults, []);
      const folder = process.env.SCREENSHOTS;
      if (folder) await page.screenshot({ path: `${folder}/${name}.png`, fullPage: true });
    }
  } finally {
    await browser.close();
  }
}

main();
