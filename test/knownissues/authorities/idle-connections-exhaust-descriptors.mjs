// One keyless host opens 1,500 idle connections to an authority whose hard limit is FILE_LIMIT open files. Control: 100 connections.
import { execFileSync } from "node:child_process";
import net from "node:net";
import { logLine, requireCondition, runScenario, sleep } from "./library.mjs";

await runScenario(async (network, isControl) => {
  await network.createGenesis({});
  const fileLimit = process.env.FILE_LIMIT ?? "1024",
    [authority] = network.authorities.map((member) => member.start());
  await requireCondition("the authority is healthy", async () => (await authority.getHealth()).code === 200, 60_000);
  execFileSync("prlimit", ["--pid", String(authority.child.pid), `--nofile=${fileLimit}:${fileLimit}`]);
  const localAddress = network.addAddress("203.0.113.99");
  const sockets = Array.from({ length: isControl ? 100 : 1_500 }, () =>
    net
      .connect({ host: authority.host, port: 7400, localAddress })
      .on("error", () => {})
      .resume(),
  );
  await sleep(8_000);
  for (const socket of sockets) socket.destroy();
  await sleep(4_000);
  const { code } = await authority.getHealth();
  logLine(
    authority
      .readLog()
      .split("\n")
      .filter((line) => /panic|too many/.test(line))
      .slice(0, 3)
      .join("\n"),
  );
  return {
    isCorrect: code === 200,
    summary: `fileLimit=${fileLimit} isRunning=${Boolean(authority.child)} healthCode=${code}`,
  };
});
