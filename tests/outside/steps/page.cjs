// Prints the text of one element of a dashboard: `node page.cjs URL SELECTOR`. It waits until that has a table or a notice.

const { execFileSync } = require("node:child_process");
const { chromium } = require("playwright-core");

async function main([url, selector]) {
  const executablePath = execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath });
  try {
    const page = await browser.newPage();
    await page.goto(url);
    await page.locator(`${selector} td, ${selector} .empty`).first().waitFor();
    // The page's next reading has the node's metrics too.
    await page.waitForTimeout(3000);
    console.log(await page.locator(selector).innerText());
  } finally {
    await browser.close();
  }
}

main(process.argv.slice(2));
