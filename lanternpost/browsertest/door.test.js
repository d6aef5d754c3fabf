// From a newsroom's site to a codename made void, in Arabic. Every screen on the way is audited right to left.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import http from "node:http";
import path from "node:path";
import test from "node:test";
import jsQR from "jsqr";
import { Stage, stop, timeout } from "./stage.js";

const catalogue = readFileSync(new URL("../words/catalogues/ar.po", import.meta.url), "utf8");
const translations = [...catalogue.matchAll(/^msgid "(.+)"\nmsgstr "(.+)"$/gm)];

// ar gives the Arabic for the phrase that is, or else starts with, some English, up to any placeholder.
function ar(english) {
  const [, , arabic] = translations.find(([, id]) => id === english) ?? translations.find(([, id]) => id.startsWith(english));
  return arabic.split("{")[0].trim();
}
const press = (page, english) => page.getByRole("button", { name: ar(english) }).first().click();
const follow = (page, english) => page.getByRole("link", { name: ar(english) }).click();
const see = (page, english) => page.getByText(ar(english)).first().waitFor();

async function isAbove(first, second) {
  return (await first.boundingBox()).y < (await second.boundingBox()).y;
}

async function runsLeftToRight(parts) {
  const [first, second] = [await parts.nth(0).boundingBox(), await parts.nth(1).boundingBox()];
  return first.y === second.y && first.x < second.x;
}

test("the front door, right to left", { timeout }, async (t) => {
  const stage = new Stage();
  t.after(() => stage.close());
  const file = (...names) => path.join(stage.dir, ...names);

  function signMasthead() {
    const [recipient] = execFileSync("age-keygen", { encoding: "utf8", stdio: "pipe" }).match(/age1\w+/);
    const greetings = `en = "We read every tip."\nar = "نقرأ كل رسالة تصلنا."`;
    writeFileSync(file("masthead.toml"), `name = "The Example Courier"\nunsealed_messages = true\nno_spare_key = true\nrecipients = ["${recipient}"]\n[words]\n${greetings}\n`);
    stage.run("lanternpost-desk", "masthead", "masthead.toml", "net/service.key");
    return "";
  }
  await stage.open({ loss: "0", flags: ["--web"], prepare: signMasthead });

  // One server stands in for the newsroom's site, and for the host that the link names.
  const asked = [];
  const types = { ".html": "text/html", ".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml", ".png": "image/png" };
  const server = http.createServer((request, response) => {
    asked.push(request);
    const name = request.url.replace(/\/$/, "/index.html");
    const type = types[path.extname(name)];
    if (!type) return response.writeHead(404).end(); // so the page's program cannot be loaded
    response.setHeader("Content-Type", type).end(readFileSync(file(name)));
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const origin = `http://127.0.0.1:${server.address().port}`;
  stage.run("lanternpost-page", "net/network.toml", "tips");
  const link = stage.run("lanternpost-desk", "link", `${origin}/tips/`, stage.address,
    "--qr=qr.png", "--site=site", "--masthead=masthead.toml", "--program=https://tips.example/program");

  const page = await stage.page({ locale: "ar-EG" });
  const audit = (name) => stage.audit(page, `rtl-${name}`);
  const codenameField = page.getByLabel(ar("Your codename"));
  const draft = page.locator("#text");
  let program, codename;

  // Each scene needs those before it, so the first failure ends the play.
  let going = true;
  const scene = (name, play) =>
    t.test(name, { skip: !going }, async () => {
      going = false;
      await play();
      going = true;
    });

  await scene("the landing page gives advice first, a code that scans, and no referrer", async () => {
    await page.goto(`${origin}/site/`);
    await stage.audit(page, "landing");
    await page.getByRole("link", { name: "العربية" }).click();
    await see(page, "No native speaker");
    await audit("landing");
    assert(await isAbove(page.locator(".advice"), page.getByText(link)));

    const { pixels, side } = await page.locator("img").evaluate(async (image) => {
      await image.decode();
      const side = image.naturalWidth / 3;
      const canvas = new OffscreenCanvas(side, side).getContext("2d");
      canvas.drawImage(image, 0, 0, side, side);
      return { pixels: [...canvas.getImageData(0, 0, side, side).data], side };
    });
    assert.equal(jsQR(Uint8ClampedArray.from(pixels), side, side).data, link);
    assert(readFileSync(file("qr.png")).equals(readFileSync(file("site", "qr.png"))));

    await follow(page, "Open it now");
    await see(page, "Lanternpost could not be loaded");
    assert.equal(asked.find((request) => request.url === "/tips/").headers.referer, undefined);
  });

  await scene("what the page shows while its program is not running", async () => {
    for (const part of ["loading", "load-failed", "unsupported", "other-tab", "stopped", "framed"]) {
      await page.evaluate((part) => standBy(part), part);
      await audit(`standby-${part}`);
    }
    assert.match(await page.locator("#unsupported").textContent(), /Tor Browser/);
  });

  await scene("the program takes the link as retyped from print, and points at a slip", async () => {
    await page.goto("about:blank");
    asked.length = 0;
    program = await stage.source("laptop", page);
    await audit("address");
    const [site, address] = link.split("#");
    const retyped = (text) => `${site}# ` + text.toUpperCase().replaceAll("O", "0").replaceAll("-", " \n");
    const field = page.getByLabel(ar("The newsroom's address"));
    const parts = address.split("-");
    await field.fill(retyped(parts.with(5, (parts[5][0] === "x" ? "k" : "x") + parts[5].slice(1)).join("-")));
    await press(page, "Continue");
    await page.getByRole("alert").getByText(`${ar("The address has a typing mistake")} 5 `).waitFor();
    await audit("address-mistake");
    await field.fill(retyped(address));
    await press(page, "Continue");
  });

  await scene("it opens with advice before the button, and then the newsroom's name and words", async () => {
    await see(page, "Begin a conversation");
    await see(page, "No native speaker");
    assert(await isAbove(page.getByText(ar("Never use a work device")), page.getByRole("button", { name: ar("Begin a conversation") })));
    await audit("welcome");
    for (const summary of await page.locator("summary").all()) await summary.click();
    await audit("welcome-open");
    assert(await runsLeftToRight(page.locator(".address span")));

    await press(page, "Begin a conversation");
    await see(page, "This is your codename");
    await audit("codename");
    assert(await runsLeftToRight(page.locator(".words li")));
    codename = (await page.locator(".words li").allInnerTexts()).join(" ");
    await follow(page, "I have noted it");
    await codenameField.fill(codename);
    await audit("check");
    await codenameField.press("Enter");
    await see(page, "What would you like them to know?");
    await page.getByText("The Example Courier").waitFor();
    await page.getByText("نقرأ كل رسالة تصلنا.").waitFor();
    await see(page, "Documents are sealed");
    await audit("conversation-empty");
  });

  await scene("of three files, one is held back, one is cancelled, and one arrives", async () => {
    const chosen = (name, ...content) => ({ name, mimeType: "application/octet-stream", buffer: Buffer.concat(content) });
    await page.locator("#file").setInputFiles([
      chosen("report.pdf", Buffer.from("%PDF-1.4\n<</Author (Dana Example)>>")),
      chosen("thoughts.txt", Buffer.from("what I saw")),
      chosen("video.mp4", randomBytes(20_000_000)), // far more than can go before it is cancelled
    ]);
    await draft.fill("هذه هي الملفات، ومعها report.pdf.");
    await press(page, "Send");
    await page.getByText("Dana Example").waitFor();
    await audit("bundle");
    await press(page, "Decide on each file");
    await page.getByRole("heading", { name: "report.pdf" }).waitFor();
    await audit("review");
    await press(page, "Do not send it");
    for (const name of ["thoughts.txt", "video.mp4"]) {
      await page.getByRole("heading", { name }).waitFor();
      await press(page, "Send it as it is");
    }
    await page.getByRole("progressbar", { name: "document-2.mp4" }).waitFor();
    await page.getByRole("button", { name: "document-2.mp4" }).click();
    await see(page, "Cancelled");
    await press(page, "Send"); // the message waited, since a document was held back
    await see(page, "Saved by the newsroom");
    await see(page, "Received in full");
    await page.locator(".message summary").click();
    await audit("conversation");
    assert.equal(await page.locator(".message").count(), 3);
  });

  await scene("another language keeps what was typed", async () => {
    await draft.fill("half a thought");
    for (const [name, word] of [["Français", "Scellé"], ["Español", "Sellado"], ["العربية", ar("Sealed")]]) {
      await page.getByRole("button", { name }).click();
      await page.locator(".message").getByText(word, { exact: true }).first().waitFor();
      assert.equal(await draft.inputValue(), "half a thought");
      if (name === "Français") await stage.audit(page, "conversation-french");
    }
    await page.locator("#file").setInputFiles({ name: "chosen.txt", mimeType: "text/plain", buffer: Buffer.from("chosen") });
    await page.getByRole("button", { name: "العربية" }).click();
    await page.getByRole("heading", { name: "chosen.txt" }).waitFor();
    await press(page, "Do not send it");
    await see(page, "The document was not sent");
    await page.waitForLoadState();
    assert(await page.evaluate(() => !dispatchEvent(new Event("beforeunload", { cancelable: true }))), "Back would drop the draft unasked");
  });

  await scene("with no history, a return brings back nothing", async () => {
    await press(page, "Bring back no history");
    await see(page, "Your codename can be made");
    await audit("withhold");
    await press(page, "Bring back no history");
    await see(page, "Your codename brings back no history");
    await press(page, "Lock");
    await see(page, "Welcome back");
    await audit("unlock");
    await press(page, "Erase from this computer");
    await press(page, "I already have a codename");
    await page.getByLabel(ar("The newsroom's address")).fill(link);
    await codenameField.fill(codename);
    await audit("return");
    await press(page, "Bring it back");
    await press(page, "Connect directly");
    await see(page, "What would you like them to know?");
  });

  await scene("a void codename leads nowhere", async () => {
    await press(page, "Void my codename");
    await see(page, "Your codename will stop bringing");
    await audit("void");
    await press(page, "Void my codename");
    await see(page, "Your codename is void, and");
    await audit("voided");
    await press(page, "I already have a codename");
    await page.getByLabel(ar("The newsroom's address")).fill(link);
    await codenameField.fill(codename);
    await press(page, "Bring it back");
    await press(page, "Connect directly");
    await see(page, "The newsroom has no conversation under this codename. Check");
  });

  await scene("the link works with no JavaScript", async () => {
    const plain = await stage.page({ locale: "ar", javaScriptEnabled: false });
    await stage.source("plain", plain, link);
    await plain.getByRole("button", { name: "Español" }).click();
    await plain.getByRole("button", { name: "Empezar una conversación" }).click();
    await plain.getByText("Este es su nombre en clave").waitFor();
    await plain.close();
  });

  await scene("a link to nobody is explained, and the link's site was never asked for anything", async () => {
    await stop(program, "SIGKILL");
    const [nobody] = stage.run("wick", "keygen", "--service", "nobody.key").match(/wick1\w+/);
    // The page's wait for news is held, so that it keeps still for its audit.
    let audited;
    const held = new Promise((resolve) => (audited = resolve));
    await page.route("**/wait?*", (route) => held.then(() => route.continue()));
    await stage.source("library", page, `${origin}/tips/#${nobody}`);
    await press(page, "I already have a codename");
    await codenameField.fill(codename);
    await press(page, "Bring it back");
    await press(page, "Connect directly");
    await see(page, "Reaching the newsroom…");
    await audit("connecting");
    audited();
    await see(page, "This network has no newsroom at that address");
    await audit("connecting-trouble");
    await press(page, "Stop trying");
    await see(page, "Bring your conversation back");
    assert.deepEqual(asked.map((request) => request.url), []);
  });

  await t.test("every page was accessible, fitted its window, and kept to itself", () => assert.deepEqual(stage.complaints, []));
});
