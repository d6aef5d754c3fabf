// An editor at a desk with more than a page of conversations, and more than a page of entries. An act reaches only what she meant.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import test from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { Stage, timeout, totp } from "./stage.js";
import { until } from "./web.js";

const press = (page, name) => page.getByRole("button", { name, exact: true }).click();
const see = (page, text) => page.getByText(text).first().waitFor();

test("a busy desk", { timeout }, async (t) => {
  const stage = new Stage();
  t.after(() => stage.close());
  await stage.open({ loss: "0", flags: ["--mix-delay=10ms"] });
  const page = await stage.page();
  await page.goto(stage.run("lanternpost-desk", "invite", "desk.toml", "robin", "--admin"));
  await page.locator("#passphrase").fill("a long passphrase for a test");
  await page.locator("#code").fill(totp(await page.locator("#secret").innerText()));
  await press(page, "Set up my account");
  const desk = new URL(page.url()).origin;

  const send = (...tips) => promisify(execFile)("go", ["run", "./testdata/tips", `${stage.dir}/net/network.toml`, stage.address, stage.dir, ...tips], { cwd: fileURLToPath(new URL(".", import.meta.url)) });
  async function counts(view, count) {
    await until(`${count} in ${view}`, async () => (await (await page.request.get(desk)).text()).includes(`${view} <span>${count}</span>`));
  }
  const row = (text) => page.locator("#rows li", { hasText: text });
  const all = page.getByLabel("All that match");

  await t.test("a tip that notes have pushed off the page stays unread until it is shown", async () => {
    await send("The harbour contract");
    await page.goto(desk);
    const address = await page.getByRole("link", { name: "harbour" }).evaluate((link) => link.href);
    for (let i = 0; i < 110; i++) await page.request.post(`${address}/note`, { form: { id: `${i}`, note: `Note ${i}` }, maxRedirects: 0 });
    await page.goto(address);
    assert.equal(await page.locator("#skipped").count(), 1);
    await counts("Unread", 1);
    await page.getByRole("link", { name: "Read from there" }).click();
    await see(page, "The harbour contract");
    await page.getByRole("link", { name: "Later messages" }).click();
    await counts("Unread", 0);
  });

  await t.test("a label and an assignment are both kept, however they overlap", async () => {
    await page.goto(desk);
    await page.getByRole("link", { name: "harbour" }).click();
    const label = page.getByLabel("Labels");
    const filed = async (text) => (await (await page.request.get(desk)).text()).includes(text);
    await label.fill("port");
    await page.getByLabel("Assigned to").selectOption("robin");
    await press(page, "Assign");
    await until("the assignment", () => filed("Mine <span>1</span>"));
    await page.reload();
    assert.equal(await label.inputValue(), "port");

    let held;
    await page.route("**/file", (route) => (held ? route.continue() : (held = route)));
    await page.getByLabel("Assigned to").selectOption("Nobody");
    await page.evaluate(() => ["label", "assign"].forEach((act) => document.querySelector(`button[value=${act}]`).click()));
    await until("the request", () => held);
    await held.continue();
    await page.getByRole("button", { name: "Remove the label port" }).waitFor();
    await until("the second assignment", () => filed("Mine <span>0</span>"));
    assert.equal(await label.inputValue(), "");
    await page.unrouteAll();
  });

  await send(...Array.from({ length: 52 }, (_, i) => `cheap watches ${i} here`));
  await send("cheap watches are smuggled");
  await until("the flood", async () => (await (await page.request.get(desk)).text()).includes("smuggled"));

  await t.test("All that match spares a row that was unticked", async () => {
    await page.goto(`${desk}/?q=cheap+watches`);
    await page.getByLabel("Select all on this page").check();
    await all.check();
    await row("smuggled").getByRole("checkbox").uncheck();
    await press(page, "Mark as spam");
    await page.getByText("conversations: marked as spam").waitFor();
    assert.match(await page.locator("main").innerText(), /52 conversations: marked as spam/);
    await counts("Spam", 52);

    await page.goto(`${desk}/?view=spam`);
    await page.locator("#rows input").first().check();
    await all.check();
    assert.equal(await page.locator("#rows input:checked").count(), 50, "the rows do not show what it reaches");
    const spared = await page.locator("#rows .gist").nth(3).innerText();
    await row(spared).getByRole("checkbox").uncheck();
    await press(page, "Delete…");
    await page.getByRole("heading", { name: "Set aside 51 conversations?" }).waitFor();
    await press(page, "Set aside");
    await see(page, "1 conversation: spared, for having no tick");
    await counts("Spam", 1);
    await page.goto(`${desk}/?view=spam`);
    assert.deepEqual(await page.locator("#rows .gist").allInnerTexts(), [spared]);
  });

  await t.test("what was set aside is found, and brought back", async () => {
    await page.goto(`${desk}/?q=cheap+watches+here`);
    await page.locator("p", { hasText: "Something in Set aside" }).getByRole("link").click();
    await stage.audit(page, "set-aside");
    await page.locator("#rows input").first().check();
    await press(page, "Bring back");
    await see(page, "1 conversation: brought back");
    await counts("Set aside", 50);
  });

  await t.test("no page had an error", () => assert.deepEqual(stage.complaints, []));
});
