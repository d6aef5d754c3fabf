// A sealed newsroom on a WebStage, whose editors run their own programs.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { totp } from "./stage.js";
import { until } from "./web.js";

// join starts an editor's program, and returns a function that calls its API. That has the program, its pages' address and the sign-in.
async function join(stage, name, invitation, via = (desk) => desk) {
  const flags = ["--dir", name, "--passphrase-file", "folder.txt", "run", "--address", stage.address, "--network", "net/network.toml"];
  const desk = await via(new URL(invitation).origin);
  const headers = {};
  const ask = (route, body, method = body ? "POST" : "GET") =>
    until(`the program to serve ${route}`, async () => {
      const response = await fetch(`${ask.api}/api/${route}`, { method, body: JSON.stringify(body), headers });
      const text = await response.text();
      assert(response.ok || response.status === 503, `${route}: ${text}`);
      return response.ok && JSON.parse(text || "{}");
    });
  ask.start = async () => {
    ask.program = await stage.start("lanternpost-editor", [...flags, "--desk", desk], /^(?=[^]*api: (\S+)\n)(?=[^]*pages: (\S+)\n)/);
    [, ask.api, ask.pages] = ask.program.match;
  };
  await ask.start();
  const account = { passphrase: "a long passphrase for a test", secret: "A".repeat(16) + "B".repeat(16) };
  const joined = await fetch(invitation, { method: "POST", body: new URLSearchParams({ ...account, code: totp(account.secret) }), redirect: "manual" });
  assert.equal(joined.status, 303);
  ask.token = (await ask("login", { name, passphrase: account.passphrase, code: totp(account.secret, 1) })).token;
  headers.Authorization = `Bearer ${ask.token}`;
  return ask;
}

// openSealed returns robin, who enrols, and ines. The masthead may be given more lines, and robin another way to the desk.
export async function openSealed(stage, { masthead = "", via } = {}) {
  const command = (folder, ...words) => stage.run("lanternpost-editor", "--dir", folder, "--passphrase-file", "folder.txt", ...words);
  writeFileSync(stage.file("folder.txt"), "what unlocks the folder");
  for (const name of ["robin", "ines"]) command(name, "init");
  await stage.openOnTheWeb(["--relays=1", "--loss=0", "--mix-delay=20ms", "--link-delay=1ms"], () => {
    execFileSync("age-keygen", ["-o", stage.file("documents.key")], { stdio: "pipe" });
    const [recipient] = readFileSync(stage.file("documents.key"), "utf8").match(/age1\w+/);
    const keys = `enrolment = "${command("robin", "enrolment-key")}"\nrecovery = "${command("safe", "recovery-key", "recovery.key")}"`;
    writeFileSync(stage.file("masthead.toml"), `name = "The Example Courier"\nno_spare_key = true\nrecipients = ["${recipient}"]\n${keys}\nconverted = false\n${masthead}`);
    stage.run("lanternpost-desk", "masthead", "masthead.toml", "net/service.key");
    return "";
  });
  const robin = await join(stage, "robin", stage.run("lanternpost-desk", "invite", "desk.toml", "robin", "--admin"), via);
  await until("the first list", async () => (await robin("keys")).enrolled);
  const ines = await join(stage, "ines", stage.run("lanternpost-desk", "invite", "desk.toml", "ines"));
  await until("her key to wait", async () => (await robin("keys")).waiting?.length);
  await robin("keys/enrol", { name: "ines", code: (await ines("keys")).code, earlier: true });
  return { robin, ines };
}

export async function openWithATeam(stage) {
  const editors = await openSealed(stage);
  await editors.robin("keys/team", { name: "Inés <b>Harbours</b>", members: ["ines"] });
  return editors;
}
