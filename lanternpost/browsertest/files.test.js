// An editor sends a source a PDF from the page of her own program. The source saves it from the page that needs only a link,
// and from the program's page: right to left and by keyboard, and with no script.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { existsSync, mkdirSync, readFileSync, truncateSync, writeFileSync } from "node:fs";
import test from "node:test";
import { openSealed } from "./programs.js";
import { stop, timeout } from "./stage.js";
import { Browser } from "./visitor.js";
import { WebStage, until } from "./web.js";

const pdf = Buffer.concat([Buffer.from("%PDF-1.4\n1 0 obj\n<< /Author (Robin Achterberg) >>\nendobj\n"), randomBytes(300_000), Buffer.from("\n%%EOF\n")]);
const name = "<img src=x> مسودة.pdf";
const savedAs = "_img src=x_ مسودة.pdf";

const see = (page, text) => page.getByText(text).first().waitFor();
const press = (page, name) => page.getByRole("button", { name }).click();

async function send(stage, robin, id) {
  const page = await (await stage.browser.newContext({ viewport: { width: 1280, height: 800 } })).newPage();
  await page.context().addCookies([{ name: "lanternpost-editor", value: robin.token, url: robin.pages }]);
  await page.goto(`${robin.pages}c/${id}`);
  writeFileSync(stage.file("film.mp4"), "");
  truncateSync(stage.file("film.mp4"), 100_000_001);
  await page.setInputFiles("#attachment", stage.file("film.mp4"));
  assert.match(await page.$eval("#attachment", (field) => field.validationMessage), /100 MB/);

  await page.setInputFiles("#attachment", { name: "draft.pdf", mimeType: "application/pdf", buffer: pdf });
  await press(page, "Check it");
  await see(page, "Robin Achterberg");
  await stage.audit(page, "file-review");
  assert.doesNotMatch(JSON.stringify(await robin(`conversations/${id}`)), /draft\.pdf/, "it went before she agreed");
  await page.fill("#name", name);
  await press(page, "Send it as it is");
  await see(page, "the source has not fetched it");
  return page;
}

async function comeBack(stage, computer, codename, options) {
  const page = await stage.page(options);
  const program = await stage.source(computer, page, "--proxy=none", "--lang", options.locale, stage.address);
  await page.goto(`${page.url()}return`);
  await page.fill("#codename", codename);
  await page.locator("#main button").first().click();
  return { page, program };
}

async function saveFromProgram(stage, codename, options, words) {
  const { page, program } = await comeBack(stage, `computer-${options.locale}`, codename, options);
  const thread = options.javaScriptEnabled === false ? page.frameLocator("iframe") : page;
  await thread.getByRole("button", { name: words.fetch }).press("Enter");
  await thread.locator(".saving summary").press("Enter");
  await see(thread, words.risk);
  await stage.audit(page, `file-${options.locale}`, { script: options.javaScriptEnabled !== false });
  const [download] = await Promise.all([page.waitForEvent("download"), thread.locator(".saving a").press("Enter")]);
  assert.equal(download.suggestedFilename(), savedAs);
  assert(pdf.equals(readFileSync(await download.path())), "the program's copy differs");
  await stop(program, "SIGTERM");
}

test("an editor sends a source a PDF", { timeout }, async (t) => {
  const stage = new WebStage();
  t.after(() => stage.close());
  const { robin } = await openSealed(stage);
  const site = await stage.publish("site", { strict: true });
  await stage.launch();

  const phone = await (await Browser.launch(stage, "chromium")).open(site.link);
  const codename = await phone.begin(() => {});
  await phone.write("I can check the draft.");
  const [{ id }] = await until("her inbox", async () => (await robin("conversations")).conversations.find((c) => c.preview) && (await robin("conversations")).conversations);
  const desk = await send(stage, robin, id);

  await phone.see("Offered, and not fetched");
  await phone.audit("file-offered");
  assert.deepEqual(await phone.all("#items .document strong"), [savedAs]);
  await phone.write("I will look. ".repeat(200).trim());
  await phone.page.$eval("[formaction=fetch]", (button) => button.click());
  await phone.see("Fetched, and kept inside Lanternpost");
  assert(await phone.isInSight("#items .document strong"), "the file has been scrolled out of sight");
  await see(desk, "The source has fetched it");
  await stage.audit(desk, "file-sent");
  assert(!(await phone.stored()).contents.includes("Achterberg"), "the browser keeps it in the clear");

  const folder = stage.file("downloads");
  mkdirSync(folder);
  await (await phone.page.createCDPSession()).send("Browser.setDownloadBehavior", { behavior: "allow", downloadPath: folder });
  assert(!(await phone.text()).includes("Take that risk, and save it"), "it can be saved with no warning");
  await phone.page.$eval(".saving summary", (summary) => summary.click());
  await phone.see("A file on your device can give you away");
  await phone.press("Take that risk, and save it");
  await until("the download", () => existsSync(`${folder}/${savedAs}`));
  assert(pdf.equals(readFileSync(`${folder}/${savedAs}`)), "the page's copy differs");
  await phone.browser.close();

  await saveFromProgram(stage, codename, { locale: "ar" }, { fetch: "اجلبه", risk: "قد يكشفك" });
  await saveFromProgram(stage, codename, { locale: "en", javaScriptEnabled: false }, { fetch: "Fetch it", risk: "can give you away" });

  // With no history an offer does not come back, and both ends are told.
  const { page: first } = await comeBack(stage, "first", codename, { locale: "en" });
  await press(first, "Bring back no history…");
  await press(first, "Bring back no history");
  await fetch(`${robin.api}/api/conversations/${id}/files?id=a&name=more.txt&as_is=true`, { method: "POST", headers: { Authorization: `Bearer ${robin.token}` }, body: "more" });
  await see(first.locator(".message", { hasText: "more.txt" }), "Only this device can fetch it");
  await until("its receipt", async () => (await robin(`conversations/${id}`)).entries.at(-1).delivery === "saved");
  const { page: second } = await comeBack(stage, "second", codename, { locale: "en" });
  await see(second.locator("#empty"), "ask them to send it again");
  await see(desk, "offered here and never fetched");
  assert.deepEqual(stage.complaints, []);
});
