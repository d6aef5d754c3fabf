// An editor's act is on what the page showed, and a page says what is so, however slow the link.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import http from "node:http";
import test from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { openSealed } from "./programs.js";
import { stop, timeout } from "./stage.js";
import { WebStage, until } from "./web.js";

test("what an editor was shown", { timeout }, async (t) => {
  const stage = new WebStage();
  t.after(() => stage.close());
  let holdsFiles = false;
  let held = 0;
  async function via(desk) {
    const server = http.createServer((request, response) => {
      if (holdsFiles && request.url.endsWith("/Attach")) return held++;
      const onward = http.request(desk + request.url, { method: request.method, headers: request.headers }, (answer) => answer.pipe(response.writeHead(answer.statusCode, answer.headers)));
      request.pipe(onward.on("error", () => response.destroy()));
    });
    await once(server.listen(0, "127.0.0.1").unref(), "listening");
    t.after(() => server.closeAllConnections());
    return `http://127.0.0.1:${server.address().port}`;
  }
  const { robin, ines } = await openSealed(stage, { via });
  await stage.launch();
  const page = await stage.page();
  page.on("dialog", (question) => question.accept());
  await page.context().addCookies([{ name: "lanternpost-editor", value: robin.token, url: robin.pages }]);
  const send = (...tips) => promisify(execFile)("go", ["run", "./testdata/tips", `${stage.dir}/net/network.toml`, stage.address, stage.dir, ...tips], { cwd: fileURLToPath(new URL(".", import.meta.url)) });
  const press = (name) => page.getByRole("button", { name, exact: true }).click({ noWaitAfter: true });
  const see = (text) => page.getByText(text).first().waitFor();
  const list = async (query = "") => (await robin(`conversations?${query}`)).conversations ?? [];
  const ticks = page.locator("#rows input");

  await send(...Array.from({ length: 50 }, (_, i) => `watches ${i}`));
  const [first, second] = await until("a full page", async () => (await list()).length === 50 && list());

  await t.test("a page that was fetched, and never shown, stays unread", async () => {
    await page.goto(robin.pages);
    let isFetched = false;
    const abandon = async (route) => {
      const pages = new URL(robin.pages);
      const headers = { Host: pages.host, Cookie: `lanternpost-editor=${robin.token}`, "Sec-Fetch-Dest": "document" };
      const [answer] = await once(http.get({ host: "127.0.0.1", port: pages.port, path: `/c/${first.id}`, headers }), "response");
      await once(answer.resume(), "end");
      await route.abort("aborted");
      isFetched = answer.statusCode === 200;
    };
    await page.route("**/next", abandon, { times: 1 });
    await page.locator("#next").click({ noWaitAfter: true });
    await until("the first press", () => isFetched);
    await page.locator("#next").click();
    await page.waitForURL((url) => url.pathname.startsWith("/c/"));
    assert.equal(new URL(page.url()).pathname, `/c/${first.id}`);
    await until("what was shown to be read", async () => (await robin(`conversations/${first.id}`)).unread === 0);
    assert.equal((await robin(`conversations/${second.id}`)).unread, 1);
    await ines(`conversations/${first.id}/messages`, { id: "1", text: "A colleague's note", note: true });
    await see("A colleague's note");
    await until("what came live to be read", async () => (await robin(`conversations/${first.id}`)).unread === 0);
  });

  await t.test("a hidden tab marks nothing as read, and a receipt that fails is sent again", async () => {
    const unread = async () => (await robin(`conversations/${first.id}`)).unread;
    await page.route("**/c/*?*shown=*", async (route) => { // the tab is hidden while its refresh is on the way
      await ines(`conversations/${first.id}/messages`, { id: "2", text: "A second note", note: true });
      await until("the note", unread);
      await page.evaluate(() => Object.defineProperty(document, "hidden", { value: true, configurable: true }));
      await route.continue();
    }, { times: 1 });
    await see("A second note");
    await page.waitForTimeout(500);
    assert.equal(await unread(), 1);
    await page.evaluate(() => {
      const real = window.fetch;
      window.fetch = (address, options) => {
        if (!String(address).includes("/shown?")) return real(address, options);
        window.fetch = real;
        return Promise.reject(new Error("cut"));
      };
      delete document.hidden;
    });
    await until("the second receipt", async () => (await unread()) === 0);
  });

  await t.test("“All that match” comes with its count, and spares a row that was unticked", async () => {
    await page.goto(robin.pages);
    await page.mouse.move(0, 0);
    await send(...Array.from({ length: 2 }, (_, i) => `pills ${i}`));
    await page.getByText("All that match: 52").waitFor({ state: "attached" });
    await page.locator("#page").check();
    await ticks.first().uncheck();
    await page.locator("#all").check();
    assert.equal(await ticks.first().isChecked(), false);
    await send("A real tip.");
    await see("The list has changed");
    await page.getByLabel("Label", { exact: true }).fill("flood");
    await press("Add");
    await see("51 conversations: labelled");
  });

  await t.test("a later page never reaches what comes while it is open", async () => {
    const after = `${BigInt(Date.now() + 1e6) * 1000000n}.${"0".repeat(32)}`;
    await page.goto(`${robin.pages}?after=${after}`);
    const drawn = await page.locator("#drawn").inputValue();
    for (let i = 0; i < 2; i++) await page.waitForResponse((response) => response.url().includes("after="));
    assert.equal(await page.locator("#drawn").inputValue(), drawn);
  });

  await t.test("Enter sends no file with hidden details, and a file on its way is called so", async () => {
    await page.goto(`${robin.pages}c/${first.id}`);
    await page.locator("#attachment").setInputFiles({ name: "form.pdf", mimeType: "application/pdf", buffer: Buffer.from("%PDF-1.4 /Author(Ada)") });
    await press("Check it…");
    await see("carries hidden details");
    holdsFiles = true;
    await page.locator("#name").press("Enter");
    assert.equal(await page.locator("#going").innerText(), "");
    const { x, y } = await page.getByRole("button", { name: "Do not send it" }).boundingBox();
    await press("Send it as it is");
    await until("the file to leave", () => held);
    await page.waitForTimeout(4000); // a browser passes over a second press that comes sooner
    holdsFiles = false;
    await page.mouse.click(x + 5, y + 5);
    await see("too late to hold that file back");
    await until("one file", async () => (await robin(`conversations/${first.id}`)).entries.filter((entry) => entry.document).length === 1);
  });

  await t.test("once the program has stopped, the tab shows the drafts of other conversations", async () => {
    await page.goto(`${robin.pages}c/${second.id}`);
    await page.getByLabel("Reply to the source").fill("Half a thought");
    await page.getByRole("link", { name: "Conversations" }).click();
    await page.locator("#rows").waitFor();
    await stop(robin.program, "SIGTERM");
    await page.locator("#stranded-drafts", { hasText: "Half a thought" }).waitFor();
    assert.equal(await page.getByText("Nothing that you typed is lost").count(), 0);
    await stage.audit(page, "stranded-drafts");
  });
  assert.deepEqual(stage.complaints.filter((complaint) => !complaint.startsWith(robin.pages)), []);
});
